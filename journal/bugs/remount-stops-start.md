# A remount stopped an engine's start

Found by an independent tester (a model), in the fix for [mounts during a load](files-replaced-during-start.md). SGLang refused to start after an unrelated tmpfs was resized.

**Cause.** A thread watched the mount table. It took a signal without a new or removed mount for a mount that had been undone, which counted for every path.

**Fix.** Comparing the mounts' options left short mounts and remounts that change no option. The thread is now deleted, because the adapter checks the inodes that the engine opened.

**Test.** `test_remount_and_mount_at_another_path_are_accepted`.

**Cost.** None.
