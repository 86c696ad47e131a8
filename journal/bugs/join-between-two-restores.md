# A node that joined between two restores served after a purge

Found in the simulation, and listed as unavoidable in [Reverts and copies](../reverts-and-copies.md). That entry also names two fixes that cost only time, so it was a bug.

**Cause.** etcd is restored to a ring without members, a node joins, and within 6 s a second restore brings back the later ring. Its members have had no gap, so they remain witnesses. The joiner is an only member, and serves through what looks like an outage.

**Fix.** A node waits 6 s before it joins a ring that has no members, as it already did in a new generation. A restored ring with members needs no further wait:
running ones end its generation, and the removal of dead ones takes longer than 6 s.

The first version did not restart the wait at a store error. An independent tester (a model) showed 50 of 50 purged hits with a joiner that had read the empty ring before the first restore.
The second version restarted it at every error, and another tester showed that no ring formed behind a proxy that closes each connection after 4 s.
Now an error restarts the wait if the node had no result for over 2 s. The history that it has missed must hold a join, an operator's `--old-nodes-stopped` (or there is no witness), a snapshot and a restore.
[Membership](../../docs/membership.md#limits) lists the assumption that those take longer. `first_ring_forms_between_frequent_store_errors` is the test.

**Open.** A third tester added a round trip of 0.3 s to that proxy. Each reconnection then takes over 2 s, and again no ring forms; 0.4.0 forms one in 12 to 14 s. A longer threshold would widen the assumption, and the hits after a purge were worse than this.
Untried: join after 6 s in all, and use no promises until 6 s have passed without an error. The expected failure is `first_ring_forms_between_frequent_reconnections_of_two_seconds`.

| Option | Cost |
|---|---|
| Each store error ends a witness | Purges return 5 minutes late after each restart of an etcd member |
| Each join waits 6 s | Rolling restarts take 6 s more for each node |
| A founder uses no promises for 6 s | An outage in that time drops confirmed blocks |
| **Only a join of an empty ring waits** | 6 s after a restart of all nodes, or an outage beyond the limit. The cache is empty then. |

**Test.** `purge_outlasts_a_joiner_that_the_second_of_two_restores_hides_at_any_interval` replaces the test that asserted the stale node. The tests that time a join of an empty ring allow those 6 s.
