# Circuit breaker, failover and fallback

## Problem

Release 0.2.0 (a434820) judged nodes by checks with payload, which advice from other clients prompted
([node-health.md](node-health.md)). An avoided node's blocks failed on every request, so a node at a twentieth of its rate cost 15,927 GPU seconds
in five minutes ([recomputation.md](recomputation.md)). With 4,000 clients the checks were the load that made nodes fail them.

## One rule for failover and fallback

A run's members are ranked by rendezvous hashing. The first that is neither draining nor behind an open breaker takes new blocks.
A reader that misses there asks the others in that order, up to the first *settled* one. A join, a return, a drain and a closed breaker
are then one case, and so are several at once. The alternative, a list of recent rings with one placement each, needs a bound on that list, and
gives a client that starts during a drain nothing. It was not built.

Two details prevent a wrong hit:

- A get to a paused node may still write into the caller's memory when the node resumes, after the substitute's bytes were verified. A
  connection with a get is therefore closed, and its blocks move only once it has ended. Other connections stay open, so that a brief stall causes
  no handshakes.
- A fallback member is always probed, never asked by a get, because its failure lets the block go to yet another member.

A block that the substitute lacks reports its owner's failure and not `miss`, so that the statuses still show a fault.

## Busy or slow

Silence and late pings need no design. A slow link does: once clients have left it, it is idle, and empty pings pass.

| Option | Why not |
|---|---|
| The node compares its rate with its own best | The best can come from another time. After a benchmark's unthrottled warm-up every busy node would look slow, and a node that starts slow never would. |
| Each client times its own gets | A client that is refused for the backlog gets no payload. A node at a twentieth of its rate serves 9 gets a second, so 400 clients would need 44 s. One late get is also what a pause of 150 ms looks like. |
| The node sends test payload on some pings | It works at any number of clients, but is the payload check again. |
| Breakers close after a backoff | The backoff must exceed two minutes to keep the retries out of p99. |
| **The node reports the rate of its last saturation, and the client compares it with its gets from other nodes** | Chosen |

These were reasoned through, and only the last was built. A get cannot be faster than its node's link, so a healthy node's saturated rate is at least
the client's baseline, however busy it is. The estimate stays on the node until faster payload corrects it. One read in 256 supplies that
payload, which is under 1% at any ring size and request rate, and one client's trial closes every client's breaker.

The baseline is the median over the last 16 other nodes. That also implements "if over half look slow, the cause is the client's own",
without a count of open breakers, which in a ring of 480 would have let 240 open first.

## What the first version got wrong

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| Breakers closed during the fault in a ring of 2 (simulated, a twentieth of the rate) | The other node had all the load, so one queued get lowered the baseline | A slow link must pass for 10 s | 11 closed, p99 581 ms | 0, 322 ms |
| A node 20 ms late was failed over by more and more clients (`links`, 24 nodes) | Slow start made its gets late and its estimate low | A get has four round trips before the rate is asked for | Hit rate -0.010 | See below |
| Breakers closed at 1 MB/s (simulated, 48 nodes) | Such a link looks silent, and plain pings passed | A breaker that opens for silence asks for the rate | 472 closed, p99 217 ms | 10, 25 ms (with host caches) |
| The same | Stalled connections' bytes count outside the busy time, which overstated single samples | A sample is at most the bytes in flight over the latency | 10 | 4 |
| The same | Breakers that opened for late pings did not ask for the rate | They do | 4 | 0 |
| Two clients opened the breaker of a *healthy* node (the same without host caches) | It was copying its substitute blocks to the slow node. After a brief queue, intervals with that one receiver set its link's rate and window. | An interval measures the link only if it served two hosts | 2 closed, p99 87 ms | 0, 78 ms |

A node behind a long delay also has a low estimate, so its breakers close by trials too, within minutes and not seconds. That costs no hit,
because the substitute has the blocks.

## Requests that saturate the CPU

A rejection still costs the node a receive and a send, and ten nodes that reject independently waste what the others serve behind the hole. After a
rejection, a client's calls ask about one run at a time for 1 s ([request-shedding.md](request-shedding.md)).

## Size

The state machine was meant to shrink. Without its tests it grew from 3,356 to about 3,950 lines, and its constants fell from 61 to 55. Health checks
and advice were about 550 lines, and the breaker, failover and fallback are as many. The rest is the accessors and constructors of types with
private fields. No file depends on one that depends on it.

News of a silent node, from other nodes or by a hedged probe, was not built: the targets below are met without it.
