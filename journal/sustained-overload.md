# Prefixes under a sustained overload of the client's link

## Problem

A client on 4 Mbit/s, whose restores asked for several times that with a timeout of 250 ms, got 16 kB/s of usable blocks. The tests of [chain order](chain-order.md) start all calls at once, so they had missed it.
With open-loop arrivals the simulation showed the same at full size. There were three causes:

1. In deadline order the first call is always about to expire, and it got at least one block however little time it had left.
2. The least window of 256 KiB is 0.5 s on that link, twice the timeout.
3. Cancelled blocks counted as having left the window, so a new client measured its demand, 1.6 MB/s, as the rate of a link of 0.5 MB/s.

## Design

In an overload, a call that has used half of its timeout requests only blocks that arrive, behind everything in flight, within a third of its remaining time. The last waiting call is exempt, so a rate that is too low never idles the link.
The least window takes at most a third of the remaining time, and a round of the rate's measurement ignores what deadlines cancel.

The table has the prefixes of restores over the link's capacity, from `measure_overload_share` in the simulation's `chain_order.rs`. Intervals are exponential, and each call needs a quarter of its timeout, or two blocks.
The three values are for 1.5, 3 and 6 times the link's rate, on a clock that may be off by 4%. These are the shapes on which the design was chosen.

| Block, link, timeout | Before | Cause 1 fixed alone | Causes 2 and 3 alone | All |
|---|---|---|---|---|
| 10 MiB, 10 Gbit/s, 840 ms | 0.94, 0.85, 0.76 | 0.99, 1.00, 1.01 | 0.93, 0.87, 0.77 | 0.98, 1.01, 1.01 |
| 40 MiB, 10 Gbit/s, 1 s | 0.87, 0.61, 0.36 | 0.98, 0.97, 0.95 | 0.88, 0.62, 0.27 | 0.99, 0.97, 0.97 |
| 40 MiB, 10 Gbit/s, 330 ms | 0.37, 0.04, 0.00 | 0.87, 0.92, 0.96 | 0.45, 0.01, 0.00 | 0.93, 0.91, 0.93 |
| 40 MiB, 10 Gbit/s, 170 ms | 0.35, 0.00, 0.00 | 0.70, 0.95, 1.00 | 0.35, 0.00, 0.00 | 0.70, 0.95, 1.00 |
| 32 KiB, 8 Mbit/s, 1 s | 0.58, 0.25, 0.00 | 0.86, 0.89, 0.90 | 0.81, 0.57, 0.25 | 0.90, 0.97, 0.95 |
| 16 KiB, 4 Mbit/s, 250 ms | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 | 0.27, 0.00, 0.00 | 0.74, 0.86, 0.57 |

Stores rose from 0.04-0.98 to 0.83-1.02. At 0.8 times the link's rate, no restore's share fell by more than 0.01. Stores of 16 KiB lost up to 0.21 at 0.8 to 1.5 times the rate with calls of 0.6 timeouts (0.96 to 0.75 at the link's rate),
probably because the least window had let their uploads continue after the deadline.

Real processes, scaled down: a Python client, four nodes and `tc tbf`, debug builds, old and new alternately, five such clusters on 4 cores. A share counts 6 s of random arrivals, and the link's rate includes headers.

| Block, link, timeout, blocks in a call | Demand over the link's rate | Before | After |
|---|---|---|---|
| 16 KiB, 4 Mbit/s, 250 ms, 5 | 3 | 0.05, 0.07, 0.17 | 0.69, 0.67, 0.89 |
| The same | 6 | 0.04, 0.10, 0.03 | 0.83, 0.74, 0.84 |
| 1 MiB, 250 Mbit/s, 330 ms, 3 | 3 | 0.34, 0.28, 0.36 | 0.88, 0.86, 0.87 |
| 1 MiB, 250 Mbit/s, 1 s, 7 | 6 | 0.61, 0.60, 0.59 | 0.96, 0.93, 0.92 |
| The same | About 0.6 | 0.58, 0.60, 0.60 | 0.59, 0.59, 0.59 |

## Options

| Option | Result |
|---|---|
| The limit for calls of any age | 0.38 to 0.62 with 40 MiB and 330 ms, against 0.93 to 0.98 |
| The limit without an overload | Up to 0.08 more at 1.5 times the rate. Rejected by reasoning: a later call's window could cut a call although the link can carry both. |
| Half or 0.7 of the remaining time instead of a third | From 0.91 and 0.87 with 40 MiB and 330 ms, against 0.93 |

A first comparison on real processes gave 0.00 for the old client at every load, also without an overload, because its library was from an earlier build that did not work with these nodes. It was repeated with the parent commit's.

## Limit

With a block time of an eighth to a fifth of the timeout, 1.5 times the link's rate gives 0.70 to 0.83. How much of the rest is idle time between random arrivals was not measured.
On 4 Mbit/s at sixfold demand, the measured rate swings between 0.07 and 0.58 MB/s. The test `new_client_on_a_link_of_4_megabits_keeps_its_prefixes_under_sixfold_overload` was an expected failure, until [its cause was found](bugs/late-reply-inflates-the-window.md).
Several processes that overload one link were not measured.
