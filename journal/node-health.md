# Node health

> **Replaced** by [circuit breakers](circuit-breaker.md) with failover in commit 437b149. Commit a434820 has this design.

## Problem

In 0.1.0 two monitor nodes judged the others from clients' reports ([failure-detection.md](failure-detection.md)). A node with too
little bandwidth was readmitted again and again, with 106 times the normal p99, and one read-only token could make 98% of another
tenant's restores fail. A client must therefore judge on its own evidence. But it makes one request a second, and if each of 400
clients pays one slow restore, p99 is lost. So advice prompts a check: a timed ping with payload, against the same ping to another node.

## Steps

All figures are simulated, from `kvfence-simulation measure --seed 1` with 48 nodes and 400 clients, one run each. "Scaled" has an
eighth of the block size and link rates. `24efea0` is the start and `dd635de` the result; rows 1 and 2, and rows 4 and 5, were built together.

| Finding | Change | Before | After |
|---|---|---|---|
| False advice came true: 400 checks of 4 MiB in 1 s fill half of a healthy node's link | Spread them over 35 ms for each member | 463 avoidances | 0 |
| A node that had not answered this client yet got the long stall timeout | Its handshake bounds the round trip | Longest restore at a pause 140 ms | 90 ms |
| A queued check counted as silence, and a silent node is readmitted by one check of 16 KiB | Keepalives cover checks. A slow node, or one that falls silent under suspicion of its bandwidth, needs two large checks. | A twentieth of the rate: 184 readmissions. A quarter: 259, p99 131 ms | 0. 0, 47 ms |
| Failed checks were repeated at once, up to eight times the load that had delayed them | An advised check is repeated once. A slow node's later checks keep the spread. | False advice, scaled: 293 avoidances | 0 |
| Advice about a delay displaced a pending check of bandwidth, and an avoided node ignored advice | Bandwidth takes precedence | A twentieth, low load, scaled: 139 readmissions | 0 |
| A client with only cached hits had no block size for a check | Take the size from its calls | A twentieth, low load, host cache: p99 175 ms | 18 ms, with the next rows |
| Repeating a client's own check only once took away its chances to pass on a saturated node | Limit only advised checks | No fault, 1.8 times the peak: 362 avoidances | 0 |
| On a 25 Gbit/s host a check waits behind the client's own restore, and one false verdict prompts 400 checks | A suspicion of bandwidth lasts 360 ms, not 120 ms | No fault, 1.5 times the peak: 510 avoidances | 0 |

The last row has a price: the first restores that meet a slow node take up to 610 ms instead of 400 ms. The fourth and seventh
show how close a saturated healthy node is to a slow one. The wrong guess was that fewer checks are always safer.

On real processes, with 1 of 16 nodes limited to 1 MB/s, no restore ended at a stall or a deadline in 45 s after the detection, and
the prefix hit rate was 0.59 (one run).

## What remains

| Case | p99 over the fault-free one | Cause |
|---|---|---|
| 1% packet loss | 4 to 12 times | A check of 4 MiB meets a retransmission timeout about one time in four, and a get of 16 MiB two times in three. A check that shows this reliably would cost more than the node's traffic. The simulated TCP has no tail loss probe, so Linux should do better. |
| A quarter of the rate, while the node keeps up with its load | 1.3 to 2.6 times | It passes its checks by design: avoiding it costs a tenth of the hits to save 20 to 35 ms. At peak without host caches, it fails only because the checks themselves overload it, and a tenth of the clients readmit it within 10 s. |
| A greedy tenant that saturates every node | 5 times | Half of each link doubles the transfer and the tenant's own queue. Each round trip also waits for the 4 to 6 ms of payload that a saturated node keeps in flight. |

- With 5% loss at low load, one or two of the 400 clients readmit the node once. Two checks of 4 MiB in a row met no
  retransmission timeout, among 9,000 pings with payload: the second took 9 and 10 ms, against limits of 17 and 16 ms. No finite
  sample excludes that, so the test allows it for 1% of the clients, and keeps its limits on the p99 and the hit rate.
- The spread assumes about eight clients for each node. With several times as many, false advice can again fill a link.
- False advice uses up a client's budget for advice, and true advice is then ignored. Each client still finds the node by itself.
- At 480 nodes the spread is 17 s, so most clients meet a slow node before their check.

Two options were not built. Timing the gap between two queued pings would exclude other clients' checks, but a quarter of the rate
would then always pass. A node could refuse gets at a short wait once its queue has stood for a while, as CoDel does, which would
cover a slow and a hot node alike without any verdict.
