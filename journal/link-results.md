# The last tenth of the load

## Problem

With host caches, 48 nodes held 5.3 to 6.4 times the peak, 2.46 times memcached's load; the goal was 3. At the limit the busiest link
was 1.13 to 1.20 times as busy as the mean. A fluid model of the steady state gives 7.3 for balanced links and 6.4 for random
placement of runs, so there were two gaps: the imbalance, and whatever lay between 6.4 and the measurement.

The runs below are single runs of `kvfence-bench links` on 32 cores with seed 2103, the worst of three. Light tests ran beside
some of them, so they show causes and no ratios. [performance-0.2.0.md](performance-0.2.0.md) has the final figures.

## What each change gave

Highest load on `tellwick` with 48 nodes, up to commit 79e02e4. memcached had 2.07 to 2.25.

| Design | Highest load |
|---|---|
| 0.1.0 | 1.39 |
| Split runs and the scheduler, host cache off | 1.43 (1.03 with another seed) |
| The same with run length 4, 2 or 1 | 1.84, 1.85, 1.80 |
| memcached with an LRU cache on each host | 4.71, 4.75 |
| Host caches that admit by the nodes' use counts | 5.43, 6.36, 5.28 |

Split runs matter only with shared blocks: on `shared-12`, 0.1.0 held 0.38. Shorter runs lose the usable prefix after a node loss (0.78 and
0.65 for lengths 4 and 2, against 0.855), and with warm caches on 8 nodes they gained at most 8%.

## Host caches as load balancers

Blocks cannot move, but hosts choose which ones they cache. If they prefer the blocks of busy nodes, those nodes send less. In the fluid
model, with popularity multiplied by (the node's load over the mean) to the power k, over four seeds:

| k | 0 | 1 | 2 | 4 | **8** | 16 | Balanced |
|---|---|---|---|---|---|---|---|
| `tellwick` | 6.41 | 6.60 | 6.74 | 6.90 | 7.01 | 7.10 | 7.27 |
| Private caches | 4.16 | 4.33 | 4.47 | 4.59 | 4.70 | 4.78 | 4.99 |
| Zipf 0.6 | 3.28 | 3.36 | 3.42 | 3.47 | 3.53 | 3.57 | 3.64 |

A node's measured demand has about 2% of noise at the peak, which k multiplies, so 8 was chosen (131d4d6). By itself it brought the busiest
link over the mean from 1.13 to 1.10 at load 5, and from 1.17 to 1.08 at load 5.5. Both versions failed at 5.5.

Three signals were rejected without being built. The node's announced wait reacts only once the link is full, while a cache needs minutes to
change. A host's own bytes from each node have 20% of noise. A weight that the node computes alone would rise with the whole cluster's load,
and every fresh answer would then displace the copies with older ones. So the node reports its demand, and the client divides by a recent mean.

## A window that left the link idle

A node with a backlog of 300 ms used only 0.90 of its link. Its window swung between 80 KiB and 1 MiB every 100 ms, and in the troughs it
sent 17 to 30 MB/s of 47. One low latency doubled the window. Two intervals then saw the same queue, and each subtracted all of it, from
the bytes in flight just after an acknowledgement.

The window now grows by the missing queue and shrinks by half of the excess, from the interval's peak (6027fd8). The busiest link then
reached 0.98 at load 5.5, which passed. A target delay of 6 or 8 ms in place of 2 did not raise the highest load.

The wrong guess was that the window also explained the loss to memcached with run length 1 and no host cache. There the busiest link was at 1.00,
and the seed's hot blocks had simply hashed worse: 1.42 times the mean against 1.24.

## The machine

At load 5.5 the 32 cores are 80% busy, and at 6 they are 85% busy. Nodes then wait for a core, clients avoid some of them, and the hit rate falls
although no link is full. The profile is flat: two thirds of the samples are in the kernel or idle, and no function of kvfence has over 1.1%.
With half the link rates the CPUs are at most 63% busy, and load 3 stands for 6:

| Load | Before: p99, hit rate | With both changes |
|---|---|---|
| 2.7 | 268 ms, 0.860 | 253 ms, 0.861 |
| 2.85 | 281 ms, 0.863 | 279 ms, 0.861 |
| 3 | 297 ms, 0.823 | 260 ms, 0.865 |
| 3.15 | 299 ms, 0.842 | 293 ms, 0.854 |

Caches that were warmed for 300 s serve 0.60 of this seed's hits in the first step and 0.62 to 0.63 later. In 300 s a host sees the 100th
prompt 1.2 times, so that warm-up is no steady state.

## Loopback after the redesign

Reads had fallen to 0.79 to 0.86 of 0.1.0's. `compare --measure read` in GB/s and `micro` in ms, single runs:

| Variant | Read | Store of 4 blocks | Of 16 |
|---|---|---|---|
| 0.1.0 | 78-84 | 1.7-2.2 | 3.0-3.4 |
| 851da25 | 64-72 | 3.2 | 4.7 |
| Parallel reserves (746822e), and fewer reports of a blocked write | 60 | 2.5 | 4.1 |
| That without a window on the node's own host | 60 | | |
| That with a call's window of 96 MiB | 59 | | |
| That with a yield after 16 writes instead of 2 | 70 | | |
| That with gets of at least 4 MiB | 75, but small restores are slower | | |
| **That with gets of at least 8 MiB while all connections are busy** (21a0b9a) | 76, 81 | | |
| The same with a yield after 8 writes | 71, 76 | | |

0.1.0's connections took blocks from a shared queue as they became free, and its first runs were short and on several nodes. The state machine
assigns blocks when it requests them, and a run's first reserve must be answered before the others. That remains visible in single calls.

## Late stores with 4,000 clients

Fourteen awaited stores were up to 204 ms late, in processes with 27 or more clients. It was not reproduced on one machine. An awaited call
depended on a thread that ran all timers and delegated events of all those clients, waited for each one's lock, and began its sleep only after
carrying out its actions. Deadlines now have a thread of their own and absolute times. A test blocks the other thread; the large run was not repeated.
