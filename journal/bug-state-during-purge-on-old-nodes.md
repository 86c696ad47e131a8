# Nodes of the previous release accepted state from during a purge

Found by an independent tester (a model). With a new client and b38aafd's nodes, one of them cut off from the store, 34 to 74 purged blocks were stored again in each of six purges.

**Cause.** The client judges such a store for an old node. It took the rest of that node's lease for the time in which another node may still serve.

**Fix.** It takes two member timeouts, because an old node can [renew its lease once](bug-lease-outlasts-purge-delay.md) before it applies a purge. An old node does not
state its member timeout, so the client takes the default, or more if a member's reply had a longer lease. A first fix took twice the rest of the lease, which late heartbeats made too short.

**Tests.** `earlier_release_gets_no_state_from_a_whole_lease_after_a_purge` and `earlier_release_with_late_heartbeats_gets_no_state_from_two_leases_after_a_purge`.

**Cost.** Until the nodes are upgraded, state from about 12 s after a purge is refused, also with a shorter member timeout.

**Open.** Old nodes serve for longer on promises, or with a raised member timeout of which the client has seen only short rests. The client cannot see either setting.
The only safe bound is a purge at the largest member timeout, about an hour. An old node reports its own start as a purge, so engines would store nothing for that long after each start.
The expected failure is `earlier_release_gets_no_state_from_a_purge_that_outlasts_two_known_leases`.
