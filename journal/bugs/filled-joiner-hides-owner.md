Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# A joiner that had its blocks hid the previous owner from a new client

Found by an independent tester (a model). Two nodes joined, one on a slow link. A client that started between the ends of their fills got `not_found` for 69 of 4,000 blocks.

**Cause.** Only a joiner that still waits for blocks sends the fill notice. In the order slow joiner, filled joiner, previous owner, the route ended at the second.

**Fix.** For 60 s after a client's first ring, a route with a member that has sent the notice includes each member that joined before all members of a higher rank.
Sending the notice for 60 s after each join was rejected: after a cold start, every miss would ask at least four nodes for two minutes.

**Tests.** `client_that_starts_between_the_ends_of_two_fills_finds_all_blocks` and `one_fill_notice_adds_all_previous_owners_until_the_first_ring_is_settled`.

**Cost.** In a client's first minute, a miss on a joiner takes about ln N further round trips in a ring of N members, instead of one.
