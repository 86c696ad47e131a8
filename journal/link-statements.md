# Nodes state their links' rates

## Problem

Each side guessed whose link a queue was on, and each fix added a case.

| Bug | The guess |
|---|---|
| [A breaker closed on a slow link](bugs/breaker-closes-without-a-baseline.md) | A client without gets assumed that other nodes deliver 10 MB/s |
| Its fix kept a breaker open for 30 s after a pause of 0.5 s, for a client that only looks up, stores or hits its host cache | A rate that the client could not judge counted as slow |
| Idle nodes ended restores as `overloaded` after a third of their timeout | A node took its share of the client's link for the route's rate |
| p99 stayed high for 30 s beside a slow link, and an idle client met it much later | Each client had to meet the link, and to ping it for 1 s |

## Design

1. **A wait counts only what all clients share:** the node's link and threads. The route to one host still sizes a send window, but refuses nothing.
2. **A node states two rates** (`schedule/link_monitor.rs`). The *limit* is the fastest that anything has left it in 600 ms of sending in which gets were late. The *recent rate* is what its faster gets had on the way to one host.
   A changed limit goes to every connection as a notice.
3. **A client compares only statements** (`health/links.rs`): the limit with the recent rates of five random nodes. Its own gets play no part, so no kind of client is a special case.
4. **Payload decides whose link it was.** A client that finds a link slow asks for zeros, and opens its breaker only if the limit stays. Faster payload to any host raises the limit for all.

The baseline of gets, the assumed rate, `UnknownLink`, the hold time of 10 s, the breaker's two kinds of ping and the trial of one restore in 256 are gone. The code is still larger than before, by the two files above.
The baseline of round trips stays, because a delay is a property of one route. So does the detector of overloads: a node without CPU time can state nothing.

| Option | Why not |
|---|---|
| The node compares with its own best rate | A node that starts slow never looks slow, and all look slow after an unthrottled warm-up |
| The rates travel in every `Probed` and `Admitted` | A client learns only when it meets the node, and that get is already slow |
| The node asks its peers, and states a verdict | All clients would agree exactly. It needs a further exchange between nodes, and was not built. |
| A client reports a slow node | [One token could make other tenants' restores fail](node-health.md) |

## Results

Simulated and scaled down to an eighth, with 48 nodes and 400 clients, one run each: `kvfence-simulation measure SCENARIO --node-gigabits 3.125 --client-gigabits 12.5 --block-bytes 256KiB --seconds 30 --settling-seconds 5 --seed 1 --compute-time-per-block 12ms`.
Without a fault, p99 is 54 ms, and 25 ms with host caches. A crash recomputes 163 GPU seconds.

| One node's link | Host caches | p99 from 5 to 30 s in ms, 67673e6 | Now | Recomputation in GPU s, 67673e6 | Now |
|---|---|---|---|---|---|
| A twentieth | No | 114 | 50 | 254 | 180 |
| A twentieth | Yes | 122 | 25 | 177 | 170 |
| 1 MB/s | No | 213 | 49 | 199 | 190 |
| 1 MB/s | Yes | 210 | 24 | 177 | 174 |
| A quarter | No | 256 | 50 | 153 | 214 |
| A quarter | Yes | 63 | 76 | 14 | 110 |

These runs precede the client's window. **A very slow link still recomputes 4 to 17% more than a crash,** probably in the second in which the node refuses gets and still takes stores.

A link of 1 MB/s takes longer in a ring of 16: p99 was 1 s from 5 to 12 s, and 51 ms from 10 to 20 s. The likely cause is that a notice waits behind the payload that its socket already has.

On real processes, scaled down by 64, one of 8 nodes was limited to a twentieth for 12 or 16 s, on four cores of a busy machine that the benchmark marked as limiting:
`kvfence-bench links --systems kvfence --loads --no-search --nodes 8 --process-per-host --node-memory 32GiB --warmup 30s --seed 1 --timeline 28s --fault limit=1.25@6s+16s:1 --reference skip --json`.
In three runs, the longest restore of each second was at most 56 ms from 2 or 3 s on, against up to 45 ms before. Without host caches it was 51 to 172 ms from 2 s on, against 58 to 100 ms. The old code was not run there.

## Wrong guesses

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| Breakers closed at 1 MB/s | The cancelled part of a grant counted as delivered, which gave 32 MB/s. That was an older bug. | It stays in flight until the grant ends | 372 closed | 0 |
| Healthy nodes were avoided where the clients' links were the bottleneck (16 nodes, hosts with 1 Gbit/s) | A node's total rate then depends on its popularity | The recent rate is that to one host | 546 opened | 0 |
| The same run sent 47,179 notices | Limits followed the noise | A limit falls only by a factor of 3; measured with the previous row | 47,179 | 7,236 |
| Breakers closed in small rings | A mean over time is dominated by the slowest host, here the slow node, which pulls its blocks back | A quartile of the gets' bytes, without moves | 118 closed in a ring of 2 | 0 |
| With hosts of 0.5 Gbit/s, breakers still opened | Rates vary by over a factor of 2 there | A link that is under 4 times slower must stay so for 3 s | 34 opened | 0 |
| One client's slow link cost another 24 of 240 hits | The breaker opened while the trial ran | It opens 100 ms later | 24 | 0 |
| Breakers closed during a delay of 100 ms | The send window shrinks until it has measured the new round trip, so the limit rose again | A recovered link must pass its pings, as after any fault | 6 closed | 0 on seeds 1 to 6 |

## Costs

- A single client host can overload a node without being refused, unless `--link-rate` is set. Its calls end at their deadline.
- Three or more hosts whose own links are all full still look like a full link to a node without `--link-rate`.
- A node at a quarter of its rate is now avoided once its gets are late. That costs the recomputation of a crash, where p99 was 2 to 3 times the usual with host caches.
- When a busy node's round trip grew by 20 ms at once (16 nodes, no host caches), all clients avoided it, and had returned to the full hit rate 5 s later. With host caches none did.

## Two limits that went with it

**A late drain refused all reads,** because moves had the lowest priority and refusals were the only way to make room. Once moves need over half of the link, the fair queue now guarantees them
that fraction and half of the rest, and reads are admitted against what remains. All reads are refused only while the moves need the whole link.

**In an overload, an idle substitute counted as overloaded.** The store now pings it, and waits up to 100 ms for the answer. That is at most one outstanding ping for each node.
