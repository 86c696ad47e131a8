Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# No fallback to a distant substitute after an outage of the store

- **Found by** an independent tester (a model).
- **Symptom.** After etcd paused for 8 s under 12 nodes, a client missed 2 to 4 of about 2,000 blocks that it had stored meanwhile, until their substitutes had copied them.
- **Cause.** Leases end and return at different times, so some stores go to the fifth member or a later one. A route ended after four members whose breakers had closed recently.
- **Fix.** A breaker records the last interval in which its node lacked a lease. Beyond four, a route has each member that had a lease while none of a higher rank had one.
  It has none of these in an overload. The same applies to breakers that opened for another cause, unless the client has seen an overload since 5 s before, because an overload opens them too.
- **Tests.** `each_substitute_is_asked_after_all_members_lacked_a_lease` and `lease_gaps_add_no_candidates_in_an_overload` in `state/router.rs`.
  For stalls, `substitute_is_asked_after_four_members_stalled` and `stalls_of_an_overload_add_no_candidates_after_its_end`.
- **Cost.** For 60 s after such an outage, a miss takes a round trip for each further substitute.
