# When an estimate may end a read

## Problem

A node's forecast and the client's start timeout ended reads by estimates alone, in both wrong directions.

| Refused, although the read would fit | Not refused, although the node was overloaded |
|---|---|
| A burst of 1.1 s with a timeout of 2 s | Load from one or two hosts, which give the link no rate |
| 2 to 3% of the restores between virtual machines, on links that were a third full | 150 tenants, each of which was told that it would not wait |
| | A link with less than half of `--link-rate` |

An earlier prototype removed the forecasts, and lost: a late refusal wastes what other nodes have sent behind the hole. A second one enabled them for 1 s after a get had waited for 0.6 of its timeout.
Its p99 in the first 2 s of an overload was 701 ms instead of 336, and it failed with many tenants.

## Design

**A node measures what it has delivered while its oldest get waited** (`schedule/overload.rs`). That needs one counter, and no estimate of the link. T is that get's timeout.

| Step | Rule |
|---|---|
| An overload begins | The get has waited for T/8. The backlog needs over T/4, and would outlast T. It has grown by T/8 since, or needs all of T, or the get has waited for 3T/4. |
| With fewer than three hosts | Two connections must also have a new get whose client has no other one on the node. Otherwise the queue may be the windows of a few calls at their own link. The verdict applies [only to these hosts](bugs/slow-host-overloaded-its-node.md). |
| It ends | No get has waited for T/8 during T/4 |
| Without it | The node refuses only what `--link-rate` excludes, and a probe announces at most T/4 |
| With it | The forecast applies. It also uses the host's own rate if hosts are few or the kernel shares the link, and any lower measured rate in place of `--link-rate`. It refuses a get that several tenants would delay by T/3. |
| A client that has heard of one within T | Ends its prefix at **any** node that announces T/5, or that is busy and begins no block within T/4. Each such end at a probe renews the state. |

The client-wide state makes the onset short: the hottest node shows the overload first, and the others need not reach their own limit.

## Options

Simulated, on a virtual clock. *Noise* is 12 nodes and 24 hosts at half of the links' rate, where each link has 0.05 to 0.3 of its rate for one in 20 periods of 100 ms. `short_drops_of_the_links_rates_are_no_overload` is a lighter version.
*Overload* is `kvfence-simulation measure triple-load --nodes 16 --load 1.5 --seconds 4 --node-gigabits 3.125 --client-gigabits 12.5 --block-bytes 256KiB`. Cells have two or three seeds. Each row adds to the one above, unless it is marked as rejected.

| Option | Noise: `overloaded` | Overload: p99 of the first 2 s | Then |
|---|---|---|---|
| Forecasts always apply, as in 0.4.0 | 7.2 to 8.5% | 320 to 325 ms | 314 to 332 ms |
| Rejected: never refuse | 0 | | |
| Rejected: an overload also begins when new gets exceed the deliveries | 4.9 to 5.0% | 317 to 323 | 315 to 328 |
| Rejected: the same after T/5 instead of T/8 | 2.5 to 2.9% | 316 to 326 | 319 to 332 |
| The backlog would outlast the timeout | 0.1 to 0.6% | 554 to 714 | 351 to 357 |
| The start timeout applies on all nodes after one report | 0.1 to 0.4% | 406 to 582 | 437 to 532 |
| A probe's wait of T/5 ends the prefix then | 0.1 to 0.5% | 388 to 421 | 285 to 308 |
| The start timeout is T/4 instead of 0.29 T | 0.1 to 0.9% | 381 to 417 | 270 to 280 |
| Rejected: the backlog would outlast 0.8 T | 1.3 to 1.7% | 319 to 327 | 287 to 295 |
| A get is cancelled at once if its announced wait exceeds that | 0.1 to 1.1% | 382 to 414 | 486 to 571 |
| The verdict lasts for T/4 | 0.3 to 0.7% | 382 to 414 | 331 to 409 |
| Rejected: for T/2 | 0.2 to 1.5% | 382 to 414 | 265 to 322 |
| **The client renews its state** | 0.4 to 0.7% | 382 to 414 | 282 to 322 |

- **Early cancellation** lowered the mean time until ready in the first 2 s from 594-636 to 559-606 ms. It also emptied the queues, so the nodes' verdicts and then the clients' ended, and the overload began again. The last two rules stop that.
- **Growth cannot separate an overload from a drop of the rate** before gets have waited for a third of their timeout, because such a drop is a short overload. The first guess was that it could.
- **A first version kept the verdict while any measured wait was long.** A new get with nothing delivered has an infinite one, so it never ended: up to 11% under noise.
- **Without the growth condition,** a closed loop with a latency of over T/2 was an overload (`steady_backlog_that_fits_the_timeout_is_no_overload`).

## Results

| Real processes, two runs each on a busy machine | Before | After |
|---|---|---|
| Restores that fail in bursts of 1.1 s with a timeout of 2 s | 58 or 59 of 128 | 0 |
| 150 tenants: restores that wait for their deadline; hits over sent bytes | 0.20 to 0.22; 0.68 to 0.76 | 0.03 and 0.06; 0.91 and 0.85 |

In the simulation, complete restores use 0.95 and 0.89 of a link that one or two hosts overload threefold, against 0.39 and 0.24.

These simulated runs have seeds 11 to 13, which were not used before. *Before* is 7c1b6325, and for the noise the new code with the forecasts always on. *After* is a293f035, which also has [larger windows](bugs/jitter-throttled-links.md) and others' changes to the client.
The slow link is `twentieth-rate` at load 1. *Ready* adds 12 ms for each missed block.

| | Before | After |
|---|---|---|
| Noise: `overloaded` | 6.4 to 11% | 0 to 0.7% |
| Its mean time until ready, and the p99 | 307-343 ms, 1,016-1,220 | 288-307 ms, 691-763 |
| Overload, first 2 s: p99, and that of ready | 303-310 ms, 1,443-1,503 | 372-407 ms, 1,512-1,584 |
| Then | 315-322 ms, 1,481-1,524 | 271-287 ms, 1,408-1,458 |
| Its recomputation | 787-898 s | 798-904 s |
| Slow link, first 2 s: p99, and that of ready | 430-996 ms, 1,226-1,431 | 863-1,000 ms, 1,272-1,456 |
| Its recomputation | 48-61 s | 50-61 s |

The slow link's higher p99 is due to the windows: it stays with the forecasts always on, and fell from 863 to 574 ms on one seed without the larger windows.

## Costs and limits

- The p99 of an overload's first 2 s is about a quarter higher. It buys the low rate under noise.
- A read with a wait of over T/5 ends on a healthy node too while another one is overloaded, as all reads with T/4 did before.
- A slowly growing backlog is served until gets wait for about half of their timeout.
- With one or two hosts, gets that were admitted before the verdict wait for their deadline.
- A client of 0.4.0 keeps its start timeout, so it still loses part of a burst. A new client learns of a 0.4.0 node's overload from its refusals and long waits.
- The wait for a drive is still an estimate that refuses by itself.
- The change removes `START_SHARE` and `MIN_MEASURED_RATE_SHARE`, but adds as many constants. `path.rs` and `link_queue.rs` still each estimate the link.
