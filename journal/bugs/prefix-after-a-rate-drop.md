# The first call after a drop of the link's rate kept a fifth

**Found by** the window's author (a model), as [its limit](../chain-order.md#limit).

**Cause.** The window began with two runs at the old rate. With blocks of 40 MiB and an eighth of that rate, they took 1.7 s and advanced together.

**Fix.** The second run only tests whether a further node raises the rate. If the runs take over an eighth of the remaining time, it now waits until the deliveries since the idle period show a third of the rate, and until then the window is not refilled.
On an unchanged link, the first block shows that.

Simulated drops from 25 Gbit/s to an eighth, and a restore of 80 x 40 MiB on 100 Gbit/s from nodes with 25, which the link carries in 268 ms:

| Variant | Prefixes under 0.85 | Worst | The fast restore, ms |
|---|---|---|---|
| Before | 5 of 6 | 0.11 | 288 to 352 |
| The window counts from the first unsettled block | 5 of 6 | 0.11 | 285 to 429 |
| No floor in runs | 0 of 6 | 0.86 | 847 to 1,000, four of six cut |
| One run less until the first round has ended | 3 of 12 | 0.75 | 298 to 372 |
| The same, rounded to whole runs | 10 of 12 | 0.54 | Not measured |
| **Until a third of the rate is shown, without a refill** | 0 of 12 | 0.86 | 299 to 345 |

**A second cause.** After a drop, nodes state their shares of the client's link as their limits. The client's samples of those limits, 0.4 s of zeros at each limit, took up to a sixth of the link (50 blocks instead of 57).
A sample now waits for the deadline of a call that the client's own link cuts, if that link carries more than the limit.

**Tests.** `first_call_after_a_drop_to_an_eighth_of_the_rate_keeps_its_prefix_with_blocks_of_40_mib` and `window_follows_a_change_of_the_links_rate`.

**Open.** Requests are never taken back, so a drop to a twentieth or less still leaves about 0.4 with blocks of 10 MiB. Holding the second run of every call gave a median of 0.94 there, but raised p90 by 7% where single connections are slow.
`first_call_after_a_drop_to_a_fortieth_of_the_rate_keeps_its_prefix` is the expected failure.
