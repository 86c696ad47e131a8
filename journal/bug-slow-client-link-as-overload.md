# A queue on a client's link looked like an overload

Found by an independent tester (a model), in the [fix of the overload collapse](bug-overload-collapse.md). With a queue of 130 ms on the client's own link, restores of 128 blocks became serial and ended at their deadline with 56.

**Cause.** Late replies alone counted as an overload of the cluster.

**Fix.** The verdict also needs a stall within the last 5 s. Only stalls cause the retries that it prevents.
A single stall counts only until its breaker has closed; before that change, it made calls on such a link serial for 5 s. The verdict at the time of a stall is the same, so no retry is added.

**Tests.** `late_replies_without_a_stall_are_no_overload`, `recovery_ends_an_overload_only_after_a_single_stall` and `long_restore_behind_a_queue_on_the_client_link_is_complete_after_one_stall`.

**Cost.** None measured. On such a link, calls are [still serial](bug-limits-of-failover.md) for up to 5 s while the node stays silent, or after a second stall.
