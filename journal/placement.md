# Placement

## Problem

Long runs keep prefixes usable when a node is lost; short runs spread popular prompts. The goals on 48 nodes
are 85% usable prefix after one loss, a busiest node of at most 1.75 times the mean (3 with shared leading blocks),
and at most 1.2 times a node's share of keys moved.

## Avoiding used nodes

The first estimate, 1.73 for runs of 8, came from one favorable seed. A separate model of reads over 60 seeds gave:

| Run lengths | Independent runs: usable, busiest | Runs on distinct nodes: usable, busiest |
|---|---|---|
| 8 | 0.881, 2.04 | 0.872, 1.75 |
| 6 | 0.849, 1.89 | 0.832, 1.57 |
| 4, 4, 8 | 0.864, 2.00 | 0.852, 1.74 |

No length meets both goals with independent runs, because the most popular prompt usually puts two runs on one
node. Avoiding used nodes fixes that, but a moved run can displace later ones. With 18 runs and alternatives in
the top eighth of the draws, 1.21 times the share moved. The choice is 14 runs and the top twelfth.
Stratifying all runs by the first key would move no extra key. It was not built, because prompts with
one first block would then share all their nodes.

## Leading runs

All requests of Mooncake's conversation trace share two blocks. The rest of the first run is unique to each
conversation but lands on one node, which then evicts the head of every prefix. Prefix hit rate on 48 nodes of 1.6 GiB:

| Run lengths | 8 | 5, 5, 8 | 3, 5, 8 | 2, 5, 8 | 2, 2, 4, 8 | 1 |
|---|---|---|---|---|---|---|
| Learned policy | 0.135 | 0.171 | 0.275 | 0.301 | 0.301 | 0.304 |
| LRU | 0.074 | 0.140 | 0.251 | 0.287 | 0.286 | 0.289 |

Each further leading run costs about two points of usable prefix. Means of 18 `tellwick` seeds, where the
busiest node counts blocks sent and received:

| Run lengths | Distinct runs | Usable | Busiest | Note |
|---|---|---|---|---|
| 2, 2, 4, 8 | 12 | 0.837 | 1.77 | |
| 2, 2, 4, 10 | 12 | 0.855 | 1.88 | |
| 3, 5, 8 | 18 | 0.852 | 1.62 | Loses 9% of the trace's hits |
| 2, 6, 8 | 18 | 0.852 | 1.63 | Busiest 3.1 with 8 shared blocks |
| 2, 5, 8 | 18 | 0.850 | 1.67 | |
| **2, 5, 9** | 18 | 0.860 | 1.70 | |

The boundary at 2 is fitted to that trace. A shared prefix that ends inside another run has the same problem, and no
layout that was tried avoids it for every length while keeping 85%. `--run-lengths` simulates any of these layouts.

## Result with fresh seeds

48 nodes, `--workload tellwick --memory 64GiB --warmup 0.5`, seeds from 9000: mean (range).

| Measure | Seeds | Value | Seeds that meet the goal |
|---|---|---|---|
| Usable prefix, mean over lost nodes | 20 | 0.861 (0.854-0.872) | 20 |
| Usable prefix, worst node | 20 | 0.722 (0.624-0.795) | |
| Moved keys over share | 20 | 1.13 (1.12-1.18) | 20 |
| Busiest node, Zipf | 20 | 1.72 (1.52-2.12); reads alone 1.87 | 14 |
| Busiest node, eight system prompts | 6 | 1.99 (1.72-2.29) | 6 |
| Busiest node, 7 blocks shared by all | 6 | 2.72 (2.47-2.98); reads alone 3.32 | 6 |
| Busiest node, 8 blocks shared by all | 6 | 4.79 (4.39-5.24) | 0 |

With the same 2,000 prompts on 480 nodes, the busiest node has 8.8 times the mean: one run of the most popular prompt.
