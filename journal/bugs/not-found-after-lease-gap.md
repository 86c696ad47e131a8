Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# Blocks on substitutes were `not_found` after an outage of the store

Found by an independent tester (a model), as single misses in records of calls. It is as old as the [substitutes for fenced nodes](no-substitute-without-lease.md).
With 8 nodes and three outages of 7 s, busy clients got 6 `not_found` for confirmed blocks in 15,714 reads. A client that was idle in the first outage got 14 in 2,102. With the fix, there was none.

| Cause | Fix | Test |
|---|---|---|
| A reader that had not met the owner without its lease did not ask the substitute | A node that has told a client that it has no lease sends all clients the [fill notice](unpulled-blocks-miss.md) for 40 s. It wakes idle connections for that. | `client_that_was_idle_during_a_lease_gap_asks_the_substitute` |
| While all breakers were open, a reader asked only the owner, and took its miss for `not_found` | The block gets the failure of the skipped substitute | `substitute_is_reported_as_skipped_while_all_members_lack_a_lease` |
| Each client's breakers close in another order, so a writer chose a distant substitute that only it asked later | If four members precede the substitute and one of them lacks a lease, the store fails with the owner's reason | `only_the_first_four_members_take_stores_while_leases_are_missing` |
| A fallback member with another epoch counted as a miss, although it had rejoined and took the stores of clients with the newer ring | The block gets `epoch_mismatch` | `fallback_member_that_rejects_its_probe_is_no_miss` |

`confirmed_blocks_are_never_not_found_while_leases_end_and_return` checks seeded outages with five clients.

**Cost.** After a lease gap, the misses of all clients ask further members for up to 100 s. Before, those that had seen the gap did so for 60 s.
While leases end and return, more stores fail: 23% instead of 21% in the runs above.

**Open.** A paused node cannot tell that a client has avoided it. A client that did not see the pause gets `not_found` for the blocks on substitutes until they are copied, [20 s after the last such store](copies-deferred-by-later-stores.md).
A notice after each late request would cover that, but would add requests to every overload. `client_that_was_idle_during_a_pause_asks_the_substitute` is the expected failure.
