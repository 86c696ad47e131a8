# A running purge delayed a node's exit

Found by an independent tester (a model). With `--drain-timeout 0s` and a paused etcd, a node exited after 34 s instead of 10 s.

**Cause.** A leave waited for running purges until their timeout of 5 member timeouts.

**Fix.** The wait ends once the store has kept failing for a request timeout, or after 2 member timeouts. The caller repeats the purge on another node.

**Open.** While the store answers, a purge can still add up to 12 s. Removing the wait would undo a part of [an earlier fix](bug-purge-runs-twice.md), and was not attempted.

**Test.** `leave_does_not_wait_for_a_purge_while_the_store_is_down` in `tests/coordinator.rs`. `purge_that_waits_for_lost_members_does_not_delay_a_leave` is expected to fail.

**Cost.** A slow purge on a stopping node restarts its wait on another node.
