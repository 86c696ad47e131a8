Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Resizes lose blocks after a change of the run length (open)

Found by an independent tester (a model). After a rolling restart with `--run-length 4`, all prompts were stored again and hit. A drain then shortened 22 of 200.

**Cause.** A block that was already on its new owner keeps the placement hash of its old run. A move follows that hash to a member that no reader asks.

**A fix that was undone** (4d16859). When the ring's run layout changed, each node removed the blocks whose run now began later. That caused two worse bugs:

- [Hits after the maximum age](run-length-change-reset-ages.md).
- A second tester (a model) restarted a ring whose newest node had another run length. The layout changed and changed back, and 1,560 of 12,000 blocks remained
  (`run_length_that_changes_back_keeps_all_blocks`).

Deferring the removal until the next move would not help, because a rolling restart moves blocks under the other layout. Replacing the hash at the next store
would not suffice: where a move meets a copy, neither node knows which of the two hashes is valid. A fix needs a layout in each block's metadata.

**Test.** `blocks_that_were_stored_again_with_another_run_length_move_with_their_new_runs` is the expected failure.
