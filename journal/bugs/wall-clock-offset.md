# An idle node rejected all requests under a shifted wall clock

Found by an independent tester (a model), with libfaketime 60 s ahead.

**Cause.** The queue delay was libc's wall clock minus the kernel's receive timestamp.

**Fix.** Both times come from the kernel. A step of the machine's clock affects only the requests that wait at that moment.

**Test.** `tests/queue_delay.rs` of `kvfence-net` replaces libc's `clock_gettime`.

**Cost.** None.
