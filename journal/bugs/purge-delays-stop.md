# A running purge delayed a node's exit

Found by an independent tester (a model). With `--drain-timeout 0s` and a paused etcd, a node exited after 34 s instead of 10 s.

**Cause.** A leave waited for running purges until their timeout of 5 member timeouts.

**Fix.** The node stops serving at once, so its lease runs out while the purges continue. They get 8 s, which is within the leave's own timeout. The caller then
repeats them on another node, for which the leaving node keeps its count in the store. A first fix only shortened the wait to 12 s, and waited out the lease after it.

**Tests.** `purge_that_waits_for_lost_members_does_not_delay_a_leave` and `leave_does_not_wait_for_a_purge_while_the_store_is_down` in `tests/coordinator.rs`, and
`purge_finishes_while_the_released_lease_runs_out` in `kvfence-core`.

**Cost.** A slow purge on a stopping node restarts its wait on another node, and fails if there is none. The count's key stays until that name next leaves the ring.
