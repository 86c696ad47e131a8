# Frequent store errors kept a crashed member lost

**Found by** an independent tester (a model), by reading. With an error in every 6 s, [a crashed node became lost](slow-store-prevents-removals.md), and purges waited for its outage limit.

**Cause.** Each error restarted the timer of a vote, because it may be a restore that has undone a heartbeat.

**Fix.** A voter without a gap has heartbeats less than one timeout apart, and a restore that undoes one of them ends its epoch. So the other node's undone heartbeats all lie between two of the voter's. The first was acknowledged within
a lease from the stored heartbeat or from promises, and the last one's lease ends within two more timeouts. A remover now also votes 3.15 T after it first read the heartbeat, and 2.1 T after the end of its last promise, whatever the errors.
A stopped remover's tombstone does not count for that deletion, because it has not waited after its promises.

The model's feature `VoteAcrossErrors` has 1.3 million states. It has a counterexample for a wait of one timeout, for no wait after a promise, and for a vote after a gap.

**Cost.** The record is lost for about 1 s before the votes delete it. No format has changed, and nodes of 0.4.0 count these votes safely.

**Tests.** `crashed_member_is_removed_and_not_lost_between_frequent_store_errors` and `vote_between_frequent_store_errors_outlasts_a_heartbeat_that_a_restore_has_undone`.
`store_errors_restart_the_removal_timers_and_late_results_do_not` asserted that 30 s of errors remove nothing, and now has 8 s of them.
