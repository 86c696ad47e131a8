# A node deleted another program's file

- **Found by** an independent tester (a model).
- **Symptom.** A start or a stop deleted any file at `PATH.checkpoint`.
- **Cause.** The node deleted by name.
- **Fix.** It deletes only a regular file that starts like a checkpoint, or is empty as after a crash. Otherwise it logs the path.
- **Test.** `foreign_file_at_a_checkpoints_path_stays_and_another_drive_has_the_checkpoint`.
- **Cost.** That drive gets no checkpoint until the file is moved.

## Regression: a damaged checkpoint lost the disk at every later restart

An independent tester (a model) filled a checkpoint with zeros, as a power loss can. The node took it for another program's file, and never wrote one there again: 512 of 1,600 blocks hit.
It now writes to the first free one of seven fallback paths, and reads and deletes its checkpoints at all of them. That replaces the cost above.
The damaged file keeps its space until an operator deletes it, and release 0.4.0 does not read a fallback path. A temporary name with a rename would cover the power loss, but no later damage, and would leave the same problem at that name.
Test: `checkpoint_with_a_damaged_start_costs_only_one_restart`.

**Later: other file types.** An independent tester (a model) got 0 of 800 hits after a restart with a directory or a dangling link at `PATH.checkpoint`. `save_records` takes the first path without a regular file, and cannot create it.
The node now takes the first path at which nothing exists. The test is `checkpoint_uses_a_fallback_path_beside_a_directory`. `damaged_or_unwritable_checkpoint_leaves_an_empty_node_that_works` used one directory as its fault, and now has one at each of the 8 paths.
