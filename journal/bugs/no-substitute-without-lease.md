# A node without a lease had no substitute

Found by an independent tester (a model). A node restarted 1 s after a crash, and each of its prompts was computed 13 times until the old epoch was removed.
A node that was cut off from etcd alone had the same effect.

**Cause.** Any `Pong` closed the breaker, also that of a process without the epoch. A `NoLease` rejection neither opened it nor tried the next node.

**Fix.** That rejection, and a `Pong` without a lease for the member's epoch, open the breaker. The rejected request goes to the substitute.
A reader that misses there still asks the owner, and the first ping with a lease closes the breaker. The first version lacked both, and a tester found misses for up to 27 s after repeated outages of etcd.

The tester also found hits after the maximum age: a duplicate on the substitute started a new age, because the fenced owner rejected the probe for its own.
A fenced node now answers that probe, with a grant of no lease time (`fenced_node_answers_only_a_probe_for_ages_and_grants_no_lease_time`). A node of the previous release does not.

**Test.** `node_without_a_lease_has_a_substitute_until_a_ping_shows_a_lease` and `owner_that_has_its_lease_again_serves_before_its_breaker_closes` in the client's `failover.rs`.

**Cost.** Each client pings a fenced node once a second. After an outage of etcd, misses ask the previous owners for 60 s, as after any breaker closes.
