# A receiver confirmed blocks that it never wrote

- **Found by** two independent testers (models).
- **Symptom.** A joiner whose drive was slower than its link lost 64 to 96 blocks. A receiver with eight drives lost over 500 of 2,560 in a complete drain. All 48 blocks with a replica were lost after a drain.
- **Cause.** `Held` followed the commit to memory, and the sender deleted its record. The receiver then evicted the block before its write, or, for a replica, never queued one.
  Flow control allowed each drive a quarter of the memory.
- **Fix.** A sender with a record [offers the block again](../moves-with-disks.md) until the receiver answers `Written`. A present copy without a record is queued for a drive. The quarter covers all drives together, in bytes.
- **Same area.** The forecast for a move ignored the budget of the first fill, and its margin could exceed the whole budget for a large record. A drain to new files lost 10 of 30 blocks of 8 MiB that way.
- **Tests.** `written_block_is_a_hit_once_the_ring_has_settled`, `join_waits_for_a_drive_that_is_slower_than_the_link`, `drain_waits_for_the_writes_of_several_slow_drives`,
  `replica_is_written_when_its_first_target_drains` and `the_first_fill_pays_for_the_move_of_a_whole_segment`.
- **Cost.** A second offer for most blocks, and three decisions behind a capability.
