# A remount stopped an engine's start

Found by an independent tester (a model), in the fix for [mounts during a load](bug-files-replaced-during-start.md). SGLang refused to start after an unrelated tmpfs was resized.

**Cause.** The watcher did not read a mount's options. It took the signal of a remount for a mount that had been undone, which counts for every path.

**Fix.** Changed options explain a signal, and mark no path.

**Test.** `test_remount_is_accepted`.

**Cost.** A remount can share its signal with an undone mount and hide it, as another mount already can. A remount that changes no option still stops the start,
because it looks exactly like an undone mount (`test_remount_that_changes_no_option_is_accepted` is expected to fail).
