# One failed, hung or nearly full drive prevented a node's start

- **Found by** an independent tester (a model).
- **Symptom.** A node exited with 1 beside a read-only file system, and on its own file of 95 GiB on an XFS volume of 100 GiB. A drive that hung blocked the start without a timeout.
- **Cause.** The files were opened in turn, and every error was fatal. Each start allocated the whole file again, for which XFS needs free space.
- **Fix.** Each file opens on its own thread. After an error or 10 s the node starts with that drive `failed`, and uses it once it opens. Only the range that a file lacks is allocated.
- **Test.** `node_starts_without_a_missing_drive_and_uses_it_once_it_is_mounted`, `node_starts_without_a_drive_that_hangs`, `allocated_file_is_not_allocated_again`.
- **Cost.** A mistyped directory of one of several drives no longer stops the start. A drive that opens after the import has lost its blocks.
- **Options.** Keeping the records of a closed drive would save those blocks, but the records of a dead drive would then delay every join and drain, across all restarts.
