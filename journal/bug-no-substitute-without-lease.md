# A node without a lease had no substitute

Found by an independent tester (a model). A node restarted 1 s after a crash, and each of its prompts was computed 13 times until the old epoch was removed.
A node that was cut off from etcd alone had the same effect.

**Cause.** Any `Pong` closed the breaker, also that of a process without the epoch. A `NoLease` rejection neither opened it nor tried the next node.

**Fix.** That rejection, and a `Pong` without a lease for the member's epoch, open the breaker. The rejected request goes to the substitute. If all breakers are open,
as in an outage of etcd, requests still go to the owners, so hits resume with the leases.

**Test.** `node_without_a_lease_has_a_substitute_until_a_ping_shows_a_lease` in the client's `failover.rs`.

**Cost.** Each client pings a fenced node once a second. After an outage of etcd, misses ask the previous owners for 60 s, as after any breaker closes.
