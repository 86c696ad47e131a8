# One failed, hung or nearly full drive prevented a node's start

- **Found by** an independent tester (a model).
- **Symptom.** A node exited with 1 beside a read-only file system, and on its own file of 95 GiB on an XFS volume of 100 GiB. A drive that hung blocked the start without a timeout.
- **Cause.** The files were opened in turn, and every error was fatal. Each start allocated the whole file again, for which XFS needs free space.
- **Fix.** Each file opens on its own thread. After an error or 10 s the node starts with that drive `failed`, and uses it once it opens. Only the range that a file lacks is allocated.
- **Test.** `node_starts_without_a_missing_drive_and_uses_it_once_it_is_mounted`, `node_starts_without_a_drive_that_hangs`, `allocated_file_is_not_allocated_again`.
- **Cost.** A mistyped directory of one of several drives no longer stops the start. A drive that opens after the import has lost its blocks.
- **Options.** Keeping the records of a closed drive would save those blocks, but the records of a dead drive would then delay every join and drain, across all restarts.

## Regression: a drive that was a few seconds late lost its blocks

An independent tester (a model) mounted one of two drives 4 s late (1,056 of 1,600 hits), and delayed the only drive's open by 12 s (512 hits). The start did not wait for a drive whose first open had failed,
and gave up after 10 s even with no drive at all. It now repeats a failed open every 200 ms within the 10 s, and waits 30 s if a call is pending and no file has opened. A dead or mistyped drive delays each start by that time.
Tests: `drive_that_is_mounted_during_the_start_keeps_its_blocks`, `only_drive_keeps_its_blocks_through_a_slow_open`.
A first version returned at the first fatal error, so the other drives' threads deleted their checkpoints as late ones. A script's control showed that; `start_that_fails_on_another_drive_keeps_the_checkpoint` checks it.

## A drive that opened after the import lost its blocks

The index has one import, which left out the records of a closed drive. It now gives that drive the records of a file that no other drive has, at its old index if possible. They are in the same state as those of a failed drive:
purges and ages apply, and nothing reads them. So the conditions of an import, and its model, are unchanged. The drive comes into use with them if its file has the checkpoint's id.
They are removed if another file opens, or after `--restart-timeout`, which answers the objection under Options. [Three further cases](late-drive-lost-its-blocks.md) followed.

- **Tests.** `drive_that_is_mounted_after_the_start_keeps_its_blocks`, and `state/tests/files.rs` of `kvfence-disk`.
- **Cost.** For `--restart-timeout` after a start, a dead drive's blocks are `disk_failed` instead of `not_found`, keep their index memory, and hold a drain or a join like those of any failed drive.
- **Open.** If only late drives have a checkpoint, the node has become active without records. A second import would have to merge them with its new blocks and their ages, after the peers have erased the key.
  The expected failure is `drive_that_is_mounted_after_the_start_with_the_only_checkpoint_keeps_its_blocks`.

## A drive that hung at the stop prevented the next start

The same tester froze the second of two drives before SIGTERM. The thread that wrote its checkpoint blocked in the kernel, so the process kept its descriptors, and the next one found the healthy drive "in use".
A stopping node now unlocks all files after the checkpoint or its timeout. Test: `stop_unlocks_the_drives_while_their_files_stay_open`.
The old process still stays until the call returns. Only I/O in another process would avoid that, which was not attempted.

**Open: the second restart.** Beside a FUSE drive that stalls reads, an independent tester (a model) saw the second restart fail with "in use by another node" (5 of 5). `DriveFile::open` locks the file and hangs in the header's read,
so `Drive::unlock` has no file yet. The hung process also keeps its memory (543 MiB with `--memory=512MiB`).
