# A node served purged blocks after the refusal of their state had ended

Nodes refuse state from a fixed delay after a purge's record, on the premise that no lease without the purge lasts longer. It failed in two ways.

| Case | Found by | Cause | Fix |
|---|---|---|---|
| Drift | Reading; a developer (a model) reproduced it in the simulation | A lease on a slow clock lasts 5.73 s, and the delay on a fast clock 5.53 s | The delay is a whole member timeout. The purge waits 13/12 of one, so that state from after its return passes. |
| Renewal | A developer (a model), while checking that premise | A heartbeat renewed a running lease before the node had read the purge. A node that lost the store just then served for up to two leases, without any drift. | Each heartbeat reads the purge log, and the node applies it before the renewal |

Withholding the renewal until the next full read was rejected: with a slow store, each ring change would cost a renewal.

**Tests.** `state_from_the_end_of_a_lease_on_a_slow_clock_is_refused` and `heartbeat_after_a_purge_renews_no_lease_before_the_purge_is_applied`.

**Cost.** A purge takes 0.5 s longer. After a cluster's first purge, each heartbeat's reply carries the log of up to 32 tenant and version names.

**Beside the previous release,** which still renews first, new nodes now refuse state from two member timeouts after the record. They recognize such a member by its
heartbeat number, and store the purge's revision for nodes that join after the upgrade (`nodes_know_which_purges_ran_beside_an_earlier_release_even_if_they_join_later`).
In such a ring, state from up to 6 s after a purge has returned is refused too.
