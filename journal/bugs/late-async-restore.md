# `restore_async` was late with large blocks

Found by an independent tester (a model). With blocks of 64 MiB and a paused node, it returned 69 to 98 ms after its deadline.

**Cause.** It filled its staging buffer after it had computed the remaining time, and copied that buffer after the deadline although no block was a hit.

**Fix.** Each part has the call's start time, the buffer is allocated untouched, and only hits are copied. The copies of both async calls check the deadline after each MiB.

**Test.** `async_restore_copies_only_its_hits` in the client's `calls.rs`.

**Cost.** A hit that is not copied by 10 ms after the deadline is a timeout.
