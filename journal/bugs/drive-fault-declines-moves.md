# One drive's fault lost the blocks of healthy drives in a move

- **Found by** two independent testers (models). [The check of 0.4.0](../release-check-0.4.0.md) had seen one case, without its cause.
- **Symptom.** A stall of 8 s in a join made members delete 96 to 532 blocks. A drain to a node with a failed drive lost 264 to 352 of 824, although a third node had room.
  One slow drive of two kept over 80% of a node's blocks from moving.
- **Cause.** A drive that was out of use, on either side, gave `Declined`, which is final. All drives shared one queue.
- **Fix.** Such a block is [`Later`](../moves-with-disks.md), and a drain tries its next target. Each drive has its own queues and an equal share of the time. Another drive takes a moved block's write from one that is out of use.
- **Tests.** `stall_of_any_drive_in_a_join_costs_no_block`, `drain_passes_a_receiver_whose_drive_is_out_of_use`, `drain_ends_beside_one_dead_drive_of_its_receiver`,
  `slow_drive_does_not_take_the_time_of_the_other_one_in_a_drain` and `each_joiner_waits_for_a_dead_drive_until_its_own_timeout`.
- **Cost.** A drive that stays out of use holds a drain until its timeout, and keeps a ready joiner `transit` for 60 minutes.
