# A slow etcd prevented removals and purges

**Found by** an independent tester (a model). While etcd stalled for 1.7 s in every 4 s, a killed node was not removed and no purge returned in 75 s.

**Cause.** Each result later than 1 s restarted all removal timers, and a vote needs 6.3 s.

**Fix.** Only a store error restarts them, as the manual said. A restored store fails a transaction of each client, and a removal is conditional on the heartbeat that was read, so a late result proves nothing against it.
The restart had also protected other nodes that wait for the same store. Promises and [the inquiry before a record becomes lost](staggered-end-of-an-outage.md) do that. In the script, the restarted node is ready after 8.6 s.

**The same with errors.** The tester also read that a paused member behind etcd's gRPC proxy fails a third of all transactions. Votes cannot span an error, because it may be a restore that has undone a heartbeat.
Making a record lost can: it stays listed for its outage limit. So that step has a second timer of 18 s, which only 6 s without any result restart. The model now allows the step after any silence.

That alone left the node lost, so purges waited for its outage limit. [A later vote](crashed-member-lost-between-store-errors.md) now deletes it.

**Cost.** With slow commits the votes conflict, so the record can be lost for a few seconds before they delete it, and a purge first announces a wait of 5 minutes. A restore that neither closes a connection nor takes 4.5 s
no longer restarts the timers; the manual's limits already exclude it.

**Tests.** `slow_stores.rs` in `kvfence-core`, on a virtual clock. With all replies at 1.7 s, the removal takes 15 s and the purge 31 s. `late_results_restart_the_removal_timers` asserted the bug, and
`store_errors_restart_the_removal_timers_and_late_results_do_not` replaces it.
