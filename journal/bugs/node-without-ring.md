# A node without a ring kept other nodes' breakers open

Found by an independent tester (a model). After one node restarted in an outage of etcd, all 93 blocks of another, briefly paused node missed until etcd returned.

**Cause.** The client took the restarted node's empty ring version for an announcement of a new generation, and closes no breaker while it is behind.

**Fix.** It ignores that version.

**Test.** `node_without_a_ring_does_not_put_the_client_behind`.

**Cost.** None.
