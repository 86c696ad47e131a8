Its failover and fallback are replaced by [the rule of location](block-location.md), and its judgement of slow links by [the nodes' statements](link-statements.md). Their code is in 78f19f5.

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
| A node 20 ms late was failed over by more and more clients (`links`, 24 nodes) | Slow start made its gets late and its estimate low | A get has four round trips before the rate is asked for | Hit rate -0.010 | -0.000 |
| Breakers closed at 1 MB/s (simulated, 48 nodes) | Such a link looks silent, and plain pings passed | A breaker that opens for silence asks for the rate | 472 closed, p99 217 ms | 10, 25 ms (with host caches) |
| The same | Stalled connections' bytes count outside the busy time, which overstated single samples | A sample is at most the bytes in flight over the latency | 10 | 4 |
| The same | Breakers that opened for late pings did not ask for the rate | They do | 4 | 0 |
| Two clients opened the breaker of a *healthy* node (the same without host caches) | It was copying its substitute blocks to the slow node. After a brief queue, intervals with that one receiver set its link's rate and window. | An interval measures the link only if it served two hosts | 2 closed, p99 87 ms | 0, 78 ms |

A node behind a long delay also has a low estimate, so its breakers close by trials too, within minutes and not seconds. That costs no hit,
because the substitute has the blocks.

## Breakers that opened for healthy nodes

**A slow link.** On `engine-cache`, healthy nodes reported their true rate of 48 MB/s, and clients had baselines of 100 to 385 MB/s. Such a client gets few blocks, so its
baseline still had gets from before the links were limited, and its short gets fitted the shaper's burst. Restores that ended with `node_suspected`, in steps at load 4
(`links --workload engine-cache --nodes 8 --prompts 2000 --node-memory 96GiB --warmup 300s --process-per-host`):

| Change | Seed 2 | Seed 3 |
|---|---|---|
| None | 0, 0 | 12, 12 |
| Only gets within 2 s of the latest count | 5, 6 | 9, 3 |
| Each get counts as 2 ms longer | 8, 10; none in a second run | 5, 5 |
| **Both** | 0, 0 | 0, 0 |

The age was removed once, after that one clean run, and had to return. It applies only to a closed breaker: with it, a client at a tenth of the peak judged a slow link
by one queued get, and 4 breakers closed in the simulation. Open breakers also closed there for clients without any baseline, 24 times at 1 MB/s. These now assume 10 MB/s, and none closes.

**Late pings.** When a client lacks CPU time, all its pings are irregular, and 1 s may hold only two or three. Ten in a row must now be late. That follows from
[one recorded episode](independent-check.md#causes-of-finding-13), which was not reproduced. The count first applied to a slow link too. That raised the simulated p99 in a ring of 4
from 133 to 148 ms, over its limit of 142, and a rate that the node reports needs no such protection.

## Requests that saturate the CPU

A rejection still costs the node a receive and a send, and ten nodes that reject independently waste what the others serve behind the hole. After a
rejection, a client's calls ask about one run at a time for 1 s ([request-shedding.md](request-shedding.md)).

## Size

The state machine was meant to shrink. Without its tests it grew from 3,356 to about 4,000 lines, and its constants fell from 61 to 55. Health checks
and advice were about 550 lines, and the breaker, failover and fallback are as many. The rest is the accessors and constructors of types with
private fields. No file depends on one that depends on it.

News of a silent node, from other nodes or by a hedged probe, was not built: the targets below are met without it.

## Results on `links`

Commit 091d2f3, seeds 1, 2 and 3, each run on a virtual machine with 8 cores, by the method of [recomputation.md](recomputation.md). Targets relative
to 0.2.0 have 24 nodes, because 0.2.0 exhausted the machine with 48. There was no wrong hit in 564 million. One run with its CPUs at 99% had one late call.

| Fault, 24 nodes | Recomputation, GPU s | Over 0.2.0's | Longest restore, ms | p99 from 5 s on, over the undisturbed | p99 of `ready_ms` in 10 s, over 0.2.0's |
|---|---|---|---|---|---|
| Crash | 251, 231, 226 | 0.48, 0.59, 0.58 | 55, 70, 62 | 0.97, 0.99, 0.97 | 0.95-0.98 |
| Pause of 20 s | 238, 227, 229 | 0.35, 0.43, 0.43 | 252, **315**, 250 | 1.10, 1.23, 0.96 | 1.00-1.02 |
| The same on 1c03eb6 | 243, 229, 227 | 0.36, 0.43, 0.43 | 259, 251, 258 | 0.98, 1.14, 1.03 | 1.01-1.02 |
| Cutoff of 20 s | 240, 226, 230 | 0.35, 0.41, 0.43 | 281, 270, 261 | 1.16, 1.12, 0.97 | 1.01-1.02 |

| One of 48 nodes for 300 s | Recomputation, GPU s | p99 from 30 s on, over the undisturbed |
|---|---|---|
| A twentieth of its rate | 336, 328, 318 | 1.25, 1.05, 1.84 |
| 100 ms of delay | 282, 275, 254 | 1.70, 1.31, 0.93 |
| 5% loss | 295, 321, 257 | 1.07, 0.97, 0.95 |
| A quarter of its rate | 34, 80, 43 | 2.5, 3.1, 2.7 |
| 1% loss | 330, 317, 272 | 1.06, 1.06, 1.01 |

- With three nodes 20 ms late, with pauses of 150 ms and with CPU quotas, the hit rate lost 0.000.
- In rings of 4, 8 and 16, p99 with the first three faults was 0.98 to 1.30 times the undisturbed. **In a ring of 2 it was 1.9 to 3.7 times**, against a target
  of 2. One link then carries the load of both nodes. The simulation meets the target there at half the load.
- With 3 of 24 nodes cut off (1c03eb6), the worst 2 s from 5 s on had a hit rate of 0.76, 0.75 and 0.74; on `conversations` 0.68, 0.69 and 0.74. With 6 of 48 it was 0.77,
  0.70 and **0.45**. That run had 11 s with its CPUs over 85%, and each ring change there makes 400 clients work at once on 8 cores.
- Before 1c03eb6 those three were 0.13, 0.67 and 0.39. A profile showed 2.2 CPU seconds of host cache scans within the second of the removal, which that commit spreads.

## 4,000 clients on 480 nodes

Separate virtual machines, etcd, a secret, host caches, 4 KiB blocks and 300,000 lookups a second. After 3 minutes, 48 nodes were cut off for a
minute. No run had a wrong hit in 210 million. **The targets for late calls and for restarting all clients are missed.**

| | First attempt (1c03eb6) | Second (c7f1a1f) | Its clients, all restarted under load |
|---|---|---|---|
| Node machines; client machines | 40 × 3 cores; 32 × 4 | 80 × 2 cores; 48 × 4 | The same |
| Hit rate from 60 to 180 s (0.867 is full) | 0.864-0.867 | 0.862-0.868 | **0.34-0.73** |
| Worst 5 s of the cutoff; its last 5 s | 0.76; 0.855 | 0.76; 0.857 | 0.66; 0.83 |
| Worst 5 s after the heal; 55 s after it | 0.45; **0.80** | 0.71; 0.857 | 0.47; **0.74** |
| Late calls | **541** | **36** | **1,966** |

- The second attempt began at 0.81, because the prefill met the opening of the connections and some of it was refused.
- Of its 36 late calls, 35 were on machines that had restores of over 1,050 ms in the 25 s after the heal, and none before. The load generator's own dispatch was up to 124 ms late
  there. `replay` does not record whether the process had a core, so these calls are not excused.
- In the first attempt, the returning machines never recovered: each had about 5,000 of its 48,000 connections, and logged handshake timeouts. A client gave up
  a handshake after 2 s and repeated it. Since c7f1a1f that timeout doubles. The machines also differ, so the second attempt does not show that gain alone.
- **What limits this size is opening connections.** A restart of all clients opens 1.92 million at once while the full load runs. The hit rate was under 0.1 for 30 s,
  0.35 after 60 s and 0.8 after 210 s. A second restart had 0.27 after 55 s, and two of the 48 machines got no ring. When the same clients had 30 s to connect before
  their load, there was no collapse. On a node's machine the network's tunnel took about twice the CPU time of the nodes.

[Starting all clients under load](client-restarts.md) continues this. Not tried: one connection for all clients of a process.
