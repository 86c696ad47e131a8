Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# A call on a stale ring reports moved blocks as `not_found`

Found by three independent testers (models). **Open.** No block is lost, and later calls hit.

- With `stall_timeout=10`, a client was cut off for 4.5 s during a join. 94 of 300 waiting restores were `not_found`. With the default, all were `node_stalled`.
- A client whose seed was leaving during a join took that seed's old ring. That is [fixed](stale-ring-from-seed.md) if another seed has a lease and answers within 100 ms.
- A seed was partitioned from etcd, and another node joined. The seed's lease outlasts the 2 s for which previous owners keep moved blocks, so new clients accepted its old ring at once, although three current seeds were reachable.
  From 3 to 5 s after the partition, the first calls of 9 of 217 new clients had `not_found`. Without that seed, none of 194 had.

**Cause.** A call keeps the ring of its start. The previous owner removes a moved block after 2 s, and never has one that was stored on the joiner.
A new client takes its first ring from one seed. A lease shows that the seed is still a member, not that its ring is current, so a fix for both seed cases needs another member's confirmation. That was not attempted.

**Rejected fixes.** The miss arrives with a newer ring version, but each purge raises that too, so another reason for all such misses would also replace true `not_found` results.
Each miss would have to wait for the new ring, and the call would have to be routed again while its gets write to the caller's buffer. A longer grace period would only raise the threshold.

**Tests.** `restore_that_is_delayed_during_a_join_is_no_miss`, `ring_of_the_only_seed_is_not_used_until_a_member_confirms_it` and
`ring_of_a_seed_with_a_lease_is_not_used_until_another_member_confirms_it` are the expected failures.
