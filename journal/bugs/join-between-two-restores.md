# A node that joined between two restores served after a purge

Found in the simulation, and listed as unavoidable in [Reverts and copies](../reverts-and-copies.md). That entry also names two fixes that cost only time, so it was a bug.

**Cause.** etcd is restored to a ring without members, a node joins, and within 6 s a second restore brings back the later ring. Its members have had no gap, so they remain witnesses. The joiner is an only member, and serves through what looks like an outage.

**Fix.** A node waits 6 s before it joins a ring that has no members, as it already did in a new generation. A restored ring with members needs no further wait:
running ones end its generation, and the removal of dead ones takes longer than 6 s.

The first version did not restart the wait at a store error. An independent tester (a model) showed 50 of 50 purged hits with a joiner that had read the empty ring before the first restore.
The second version restarted it at every error, and another tester showed that no ring formed behind a proxy that closes each connection after 4 s.
The third restarted it after 2 s without a result, and assumed that no join, statement and restore fit into 2 s. A third tester added a round trip of 0.3 s to that proxy, and again no ring formed; 0.4.0 formed one in 12 to 14 s.

Now only an outage of over 6 s restarts the wait, and safety no longer rests on it. The first member of an empty ring counts no join as read until 6 s after its last store error before its join. Until then it reports no heartbeat revision,
so later joiners, also those of 0.4.0, use no promises either. Without an error that time has passed at the join, and nothing changes. With one, an outage in the ring's first 6 s drops its blocks.
The model has the feature `TwoRestores`, with a counterexample for each half of the rule.

**What remains,** found by reading: a node with a short `--member-timeout` removes the restored members, or a crashed first member, in under 6 s, and then uses promises. A second restore hides it from a witness with a longer timeout.
The first two versions had that case too. [Membership](../../docs/membership.md#limits) lists the assumption.

| Option | Cost |
|---|---|
| Each store error ends a witness | Purges return 5 minutes late after each restart of an etcd member |
| Each join waits 6 s | Rolling restarts take 6 s more for each node |
| A founder uses no promises for 6 s | An outage in that time drops confirmed blocks |
| **Only a join of an empty ring waits** | 6 s after a restart of all nodes, or an outage beyond the limit. The cache is empty then. |

**Tests.** `purge_outlasts_a_joiner_that_the_second_of_two_restores_hides_at_any_interval` replaces the test that asserted the stale node. The tests that time a join of an empty ring allow those 6 s.
`purge_outlasts_joiners_whose_wait_for_an_empty_ring_spans_the_first_of_two_restores` has the short silence, and `first_ring_forms_between_frequent_reconnections_of_two_seconds` the proxy.
