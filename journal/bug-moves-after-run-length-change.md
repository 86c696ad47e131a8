# Resizes lost blocks after a change of the run length

Found by an independent tester (a model). After a rolling restart with `--run-length 4`, all prompts were stored again and hit. A drain then shortened 22 of 200.

**Cause.** A block that was already on its new owner kept the placement hash of its old run. A move followed that hash to a member that no reader asks.

**Fix.** When the ring's run layout changes, each node removes the blocks whose run now begins later. Only their hashes can belong to a key outside the run.
Replacing the hash at the next store would not suffice: where a move meets a copy, neither node knows which of the two hashes is valid.

**Test.** `blocks_that_were_stored_again_with_another_run_length_move_with_their_new_runs`.

**Cost.** Those of the removed blocks that kept their owner now miss once too, as do those that a client stores before its node has seen the change. Undoing the change revives none.

**Open.** A second tester (a model) restarted a ring whose newest node had another run length. The layout changed and changed back, and 1,560 of 12,000 blocks remained; before the fix, all did.
The fix stays, because the old bug needed only documented steps. Deferring the removal until the next move would not help, because a rolling restart moves blocks under the other layout.
Keeping both needs a layout in each block's metadata. `run_length_that_changes_back_keeps_all_blocks` is the expected failure.
