# A call on a stale ring reports moved blocks as `not_found`

Found by two independent testers (models). **Open.** No block is lost, and later calls hit.

- With `stall_timeout=10`, a client was cut off for 4.5 s during a join. 94 of 300 waiting restores were `not_found`. With the default, all were `node_stalled`.
- A client whose seed was leaving during a join took that seed's old ring. That is [fixed](bug-stale-ring-from-seed.md) if another seed has a lease and answers within 100 ms.

**Cause.** A call keeps the ring of its start. The previous owner removes a moved block after 2 s, and never has one that was stored on the joiner.

**Rejected fixes.** The miss arrives with a newer ring version, but each purge raises that too, so another reason for all such misses would also replace true `not_found` results.
Each miss would have to wait for the new ring, and the call would have to be routed again while its gets write to the caller's buffer. A longer grace period would only raise the threshold.

**Tests.** `restore_that_is_delayed_during_a_join_is_no_miss` and `ring_of_the_only_seed_is_not_used_until_a_member_confirms_it` are the expected failures.
