# One late reply cost a cut call most of its prefix

**Found by** a CI failure, whose open cause [an earlier entry](holes-in-cut-stores.md) reproduced in the simulation. A design review (a model) named the terms.

**How it showed.** After a pause of 60 to 300 ms at the start of a call, a store kept 0.13 and a restore 0.25 of what the link carried. A new client on 4 Mbit/s kept 0.40 to 0.96 in a sixfold overload, without any pause.

**Cause.** A first reply that had waited for a core, or behind the window's own payload, was used three times:

1. It was subtracted from a round's time. A store of 13 ms then took "no time", and the rate became 5 GB/s on a link of 0.78.
2. It became the node's distance, which was added to the window for the rest of the call. A larger window delayed the next node's first reply further.
3. Both terms were added after the deadline's cap.

**Fix.** A connection's handshake bounds its node's shortest round trip, and only the shortest one is subtracted. The cap applies last: all waits beside the link add at most a second third of the remaining time.

The table has 240 simulated calls with a pause of the client or of half of the nodes: both directions, blocks of 40 KiB and 10 MiB, new and used clients, five start times and three lengths. The overload has six seeds.

| Variant | Calls under 0.85 | Worst call | Overload on 4 Mbit/s, worst seed |
|---|---|---|---|
| Before | 25 | 0.13 | 0.40 |
| The cap alone, with the shortest round trip on top | 4 | 0.13 | 0.43 |
| The handshake and the subtraction alone | 1 | 0.13 | 0.93 |
| Both, with the whole current round trip on top | 1 | 0.13 | 0.91 |
| **Both, with at most a second third** | 0 | 0.90 | 0.91 |

With only the shortest round trip on top of the cap, `long_restore_behind_a_queue_on_the_client_link_is_complete_after_stalls_of_five_nodes` failed: a real delay of 130 ms needs its room.

**The same mistake elsewhere.** A store's block time contained one round trip, and two were subtracted. One small block then made the stream rate infinite for the client's life. The time now includes the reserve, and only the largest
block size counts. A lower bound on the divisor instead, of half of the time or an eighth of the round trip, made the window so large that `long_round_trip_leaves_the_link_full` failed.

**Tests.** `cut_store_keeps_its_prefix_after_its_first_reply_was_delayed_by_100_ms`, `cut_call_keeps_its_prefix_after_a_pause_of_the_client_or_of_half_of_the_nodes`,
`new_client_on_a_link_of_4_megabits_keeps_its_prefixes_under_sixfold_overload` and `block_that_takes_only_a_round_trip_leaves_the_stream_rate_finite`.

**Cost.** A new client's first store over a round trip of 20 ms takes 730 ms instead of 690.

**Open.** If a block takes a fifth of the timeout, 1.5 times the link's rate still gives 0.70 to 0.83. `prefixes_of_two_large_blocks_are_most_of_what_the_link_carries_in_a_slight_overload` is the expected failure.
