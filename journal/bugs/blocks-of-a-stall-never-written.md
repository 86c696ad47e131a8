# Blocks that were committed during a stall were never written

- **Found by** an independent tester (a model).
- **Symptom.** One write of a node's only drive took 9 s. All 64 blocks that were stored in its last 2 s were `not_found` after later stores, although the drive had been idle for 10 s.
- **Cause.** With no drive in use, the tier refused a block and kept no entry. Only a later use offered it again.
- **Fix.** The block is queued for a drive that is out of use. Eviction does not spare it, so a dead drive still holds no memory.
- **Test.** `a_block_that_is_committed_during_a_stall_is_written_after_it`. Two tests had asserted the refusal, and now assert that the drive gets no write and that the entry goes with its block.
- **Cost.** Those entries take up to a quarter of the index and count towards a disk quota, as behind a slow drive. A block that leaves memory first counts as dropped instead of refused.
