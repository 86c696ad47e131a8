# Nodes of the previous release accepted state from during a purge

Found by an independent tester (a model). With a new client and b38aafd's nodes, one of them cut off from the store, 34 to 74 purged blocks were stored again in each of six purges.

**Cause.** The client judges such a store for an old node. It took the rest of that node's lease for the time in which another node may still serve.

**Fix.** It takes two member timeouts, because an old node can [renew its lease once](lease-outlasts-purge-delay.md) before it applies a purge. An old node does not
state its member timeout, so the client takes the default, or more if a member's reply had a longer lease. A first fix took twice the rest of the lease, which late heartbeats made too short.

**Tests.** `earlier_release_gets_no_state_from_a_whole_lease_after_a_purge` and `earlier_release_with_late_heartbeats_gets_no_state_from_two_leases_after_a_purge`.

With `--outage-limit`, old nodes serve on promises for as long as a purge can take. The client cannot see that setting, so it now takes 7 member timeouts, as
[new nodes do](state-during-purge-on-promises.md) (`earlier_release_gets_no_state_from_a_purge_that_waits_for_members_on_promises`).
On real b38aafd nodes, three of them on promises for 22 s, the client stored 264 blocks of purged state before that change, and none after it.

**Cost.** If clients are upgraded before the nodes, an old node gets no state with a state time from about 45 s after a purge or its own start.

**Open.** The member timeout may be raised, while the client has seen only short rests of a lease. A node with a timeout of 10 minutes and 1 s left of its lease sends the
same bytes as one with the default. So the only safe bound is a purge at the largest member timeout, about an hour. An old node reports its own start as a purge, so engines
would store nothing for that long after each start. The expected failure is `earlier_release_gets_no_state_from_a_purge_that_outlasts_seven_known_leases`.
