# A drain evicted the blocks that it had just moved

- **Found by** an independent tester (a model).
- **Symptom.** 104 of 616 blocks of a tenant at its disk quota were `not_found` after "the drain is complete".
- **Cause.** The receiver confirmed them from memory, because its disk refused them. The same drain's blocks from disk could evict any block, and flushed that memory.
- **Fix.** If such a block would evict one without a record, it evicts one with a record instead. The same run now loses none.
- **Test.** `blocks_from_disk_evict_no_block_that_the_same_drain_has_moved_to_memory_only`.
- **Rejected.** `Declined` for those blocks would make the count cover them. But they would still be lost, and the receipt would not carry the receiver's higher age.
- **Cost.** Up to 1,024 lookups for each such eviction, and the replacement can be a popular block, which is then read from disk once.
- **Later.** If that search found no block with a record, the first victim went, and the log did not count it. A second search now looks for a block that was not moved, which is an ordinary eviction.
  The test is `drain_counts_the_blocks_that_it_displaces_from_a_memory_without_records`. Waiting for the receiver's writes instead would pass only a few blocks in each offer.
- **Open.** If moved blocks without records fill all of the receiver's memory, the blocks from disk need up to a quarter of it to pass, and the log does not count those: 32 of 128 in `drain_counts_the_blocks_that_it_displaces_from_a_memory_that_it_has_filled_without_records`.
  Declining the blocks from disk would lose all of them instead. A fix would keep that quarter free of such moved blocks, which was not attempted.
