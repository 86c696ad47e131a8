Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# A new client took a stale ring from a seed without a lease

Found by an independent tester (a model). One node was leaving while another joined. The first calls of 5 of 71 new clients had `not_found` for confirmed blocks.
A seed that was cut off from etcd did the same for as long as the cutoff lasted.

**Cause.** A node without a lease may no longer read the membership store, but still offers its last ring. `Discovery` took the first ring that arrived, and a call keeps the ring of its start.

**Fix.** A first ring without a lease is deferred, and a ring with a lease replaces it. The client takes the newest deferred ring once all seeds have answered or failed, or after 100 ms.
On real processes, none of 65 new clients then missed.

**Cost.** While no seed has a lease and one is silent, a client starts up to 100 ms later.

**Still open.** If no seed with a lease answers in that time, or the first one with a lease is partitioned from etcd, the stale ring is used until a member announces a newer one. See [A call on a stale ring](miss-on-stale-ring.md).

**Tests.** `seed_with_a_lease_is_preferred_to_an_earlier_one_without` and the others in `first_ring.rs`.
