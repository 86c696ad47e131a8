# A store evicted its own blocks before their write

- **Found by** an independent tester (a model).
- **Symptom.** A store of twice the quota was `committed`, and lost 32 of its 64 blocks. Beside a failed drive, a store kept a prefix of 19 to 24 blocks, and 32 without a disk.
- **Cause.** On a node with a disk, a store could evict any block, on the assumption that the drive had it.
- **Fix.** That holds only for a block with a record on a healthy drive. Otherwise the store keeps its leading blocks, as without a disk. The prefix is now 32, and 1 of 33 committed blocks is lost.
- **Test.** `store_call_evicts_its_own_blocks_only_once_they_are_written`.
- **Cost.** A store that outruns the drive and exceeds the memory or the quota has `out_of_memory` or `quota_exceeded` for the blocks that it used to lose.
- **Later.** A leading block that arrived late still replaced the deepest committed one, and separate stores evicted each other's unwritten blocks. [The first is fixed, and the second conflicts with a promise](committed-blocks-never-written.md).
