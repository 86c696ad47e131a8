# A node exited at its thread limit

Found by an independent tester (a model), when an etcd follower restarted.

**Cause.** The credential files were read with `spawn_blocking`, which panics if it gets no thread.

**Fix.** The membership thread reads them itself in that case. The allocation of the block memory had the same fault. It now runs on an I/O thread,
which also touches the pages for which no other thread could be started.

**Test.** `transaction_succeeds_in_a_process_that_cannot_start_threads` in `kvfence-membership/tests/etcd.rs`.

**Cost.** At the thread limit, a slow file system can delay heartbeats.
