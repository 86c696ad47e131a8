# Placement

> **Partly replaced** by [the last section](#placement-from-one-stored-hash), which drops the rule of avoiding used nodes. Commit a434820 has that rule.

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

## Other layouts against the skew

Means of 40 seeds from 100 for Zipf and the usable prefix, and of 6 seeds for shared blocks. The variants with hashed
boundaries or more than five lengths were a few lines in a copy of `find_owners`, and are not committed.

| Run lengths | Usable | Busiest: Zipf | 8 shared | 12 shared | 24 shared |
|---|---|---|---|---|---|
| **2, 5, 9** | 0.863 | 1.76 | 4.90 | 4.77 | |
| 2, 5, 8 | 0.852 | 1.69 | 4.43 | 4.32 | |
| 2, 5, 5, 9 | 0.855 | 1.74 | 2.75 | 2.79 | |
| 2, 5, 5, 10 | 0.862 | 1.83 | 2.69 | 2.76 | |
| 2, 5, 5, 5, 10 | 0.854 | 1.81 | 2.73 | 2.73 | |
| 2, 4, 4, 10 | 0.858 | 1.79 | 2.24 | 5.31 | |
| 2, 5, 5, 10, 10, 9 | 0.858 | 1.77 | 2.75 | 2.73 | 5.32 |
| 2, 3, 4 and so on to 12 | 0.835 | 1.76 | 2.18 | 2.71 | 3.73 |
| 2, six runs of 5, then 24 | 0.855 | 2.46 | 2.82 | 2.70 | 2.78 |
| A key starts a run with probability 1/8 | 0.867 | 2.27 | 7.17 | 6.99 | 8.47 |
| The same with 1/6, lengths 3 to 12 | 0.859 | 1.81 | 4.98 | 5.43 | 5.48 |
| The same with 1/4, lengths 5 to 11 | 0.866 | 1.75 | 4.07 | 4.51 | 4.64 |

Hashed boundaries do not help, because the busiest node is the one with the longest hot run. The finalists, on 150 fresh
seeds from 200:

| Run lengths | Usable | Seeds at 0.85 or more | Busiest, Zipf | Seeds at 1.75 or less |
|---|---|---|---|---|
| **2, 5, 9** | 0.863 (0.850-0.872) | 149 | 1.75 (1.47-2.25) | 80 |
| 2, 5, 5, 9 | 0.855 (0.842-0.865) | 121 | 1.77 (1.48-2.33) | 73 |
| 2, 5, 5, 10, 9 | 0.857 (0.844-0.866) | 135 | 1.78 (1.49-2.40) | 72 |

The earlier 1.72 came from 20 slightly favorable seeds. The layout stays. A third leading run only moves the limit from 7
shared blocks to 12 (with 16 the busiest node has 5.4 times the mean), and a fifth of the seeds then miss the usable prefix.

## Why the goals conflict

This estimate is for fixed boundaries, runs on distinct nodes and `tellwick`'s means: prompts of 32 to 128 blocks and
requests of 92, so the mean node carries 92 / 48 = 1.92 blocks of each request.

- Every request loads the node of a run that starts inside the shared prefix, so a ratio of 3 allows it 5 blocks. To cover
  every shared length up to 32, runs start at 0, 5 and so on to 35 at the latest.
- The most popular prompt has 12.2% of the requests. Its run of `k` blocks gives a node `0.878 + 0.122 k / 1.92` times the
  mean even if no other popular prompt shares it, so 1.75 allows 13 blocks. Later runs start at 48, 61 and so on at the latest.
- A run that starts at `s` costs `E[max(P - s, 0)] / (48 E[P])` of the usable prefix, where `P` is the prompt's length.
  These starts sum to 0.153, which leaves at most 0.847.

The three goals thus cannot all hold for every shared length up to 32. The bound is optimistic: collisions between popular
prompts already bring runs of 9 to 1.75.

## Runs that split

The first-child rule replaced the leading runs, and host caches take the load of hot runs. The simulator applies the node's own rule.
Usable prefix after the loss of 1 node of 48, and the busiest node's reads over the mean without host caches; means of seeds 9301 to 9303,
`--workload tellwick --memory 64GiB --warmup 0.5 --run-lengths N`:

| Prompts | 1 | 4 | **8** | 16 |
|---|---|---|---|---|
| No shared blocks | 0.511, 1.5 | 0.778, 1.7 | 0.874, 1.9 | 0.931, 2.6 |
| 2 shared | 0.510, 1.5 | 0.763, 1.9 | 0.857, 1.7 | 0.912, 2.4 |
| 8 shared | 0.510, 1.8 | 0.779, 3.1 | 0.875, 5.4 | 0.914, 5.3 |
| 12 shared | 0.513, 1.8 | 0.779, 3.1 | 0.860, 5.3 | 0.916, 7.9 |
| 32 shared | 0.500, 2.6 | 0.781, 3.1 | 0.878, 5.5 | 0.933, 10.2 |
| 64 shared | 0.485, 3.3 | 0.780, 4.8 | 0.875, 4.7 | 0.932, 9.2 |
| Eight system prompts | 0.511, 1.7 | 0.773, 1.8 | 0.866, 2.0 | 0.921, 3.0 |
| Tree of four levels | 0.517, 1.8 | 0.754, 2.6 | 0.842, 2.7 | 0.894, 3.9 |
| Conversations | 0.553, 1.1 | 0.812, 1.1 | 0.896, 1.1 | 0.942, 1.2 |

With runs of 8, every shared length from 0 to 64 leaves 0.863 to 0.884 (seed 9301). Each split adds a node to a prefix, so the tree misses the goal
of 0.85. Eight stays the default: it is the shortest length that meets the goal elsewhere, and 16 doubles the skew of long shared prefixes.
On Mooncake's trace with 1.6 GiB, runs of 8 now reach 0.303, where they had 0.135 without splits and the fitted leading runs had 0.301.

## Placement from one stored hash

This section replaces the goal of 85% usable prefix, and the rule of [avoiding used nodes](#avoiding-used-nodes). A node that moves its blocks must compute
their owners from what it stores, and that rule made an owner depend on the chain's earlier runs and on the ring. The measure is now
[recomputation](recomputation.md) with failover, together with the highest load and p99.

All figures are from a queueing model of the reference deployment and a model of membership changes, neither of which is committed. The first is optimistic, by up to 13% in load and
22% in p99, and in a flash crowd it is only a ranking. Each cell is the **highest load / p99 at load 1 in ms**: means of 5 seeds, and of 20 for the flash crowd.

| Workload | memcached | 8, avoiding used nodes | 4 | 6 | **8** | 16 |
|---|---|---|---|---|---|---|
| `tellwick` | 2.00 / 29 | 6.73 / 23 | 6.88 / 23 | 6.82 / 23 | 6.53 / 23 | 6.07 / 33 |
| `engine-cache` | 4.91 / 23 | 6.82 / 23 | 6.97 / 23 | 6.76 / 23 | 6.73 / 23 | 6.04 / 32 |
| `conversations` | 2.50 / 28 | 2.32 / 30 | 2.39 / 28 | 2.32 / 32 | 2.32 / 36 | 2.10 / 55 |
| `flash-crowd` | 1.35 / 44 | 1.95 / 31 | 1.88 / 81 | 1.36 / 133 | 1.38 / 229 | 0.67 / 1,640 |
| Mooncake's trace | 1.75 / 37 | 3.10 / 36 | 3.13 / 36 | 3.14 / 36 | 3.15 / 36 | 2.97 / 38 |
| `empty-caches` | 1.95 / 29 | 1.91 / 32 | 2.04 / 28 | 1.85 / 33 | 1.77 / 40 | 1.30 / 137 |
| Host cache off | 2.00 / 29 | 1.52 / 40 | 1.63 / 35 | 1.46 / 50 | 1.35 / 69 | 1.00 / 644 |

Recomputation with failover, in GPU seconds; means of 3 seeds and of 4 to 8 lost nodes. Without failover, 0.2.0 has 506 for a crash and 661 for a pause.

| Event | Goal | 8, avoiding used nodes | 4 | 6 | 7 | **8** | 16 |
|---|---|---|---|---|---|---|---|
| Crash, `tellwick` | 329 | 287 | 464 | 333 | 294 | 267 | 151 |
| Pause of 20 s, `tellwick` | 496 | 469 | 759 | 544 | 482 | 438 | 248 |
| Crash, `engine-cache` | | 271 | 438 | 322 | | 252 | 143 |
| Crash, `conversations` | | 252 | 405 | 295 | | 235 | 132 |
| Crash, the trace | | | 307 | 240 | | 193 | 115 |
| Drain by the stored hash, `tellwick` | 30 | 59 | | | | 0 | |

**What the rule gained.** The guess was that host caches had made it useless. That holds for the load on `tellwick` (3%), conversations and the trace (nothing). It is wrong for
uncached hot prompts. Ten independent runs on 48 nodes share a node more often than not, and in a flash crowd that link is then overloaded: the highest load is 0.7 to 1.1 in 10 of 20 seeds, and
1.76 or more in the others. The rule also lowered p99 on conversations by 15%, and without host caches by 42%. It cost 7% more recomputation for each crash, and 59 GPU seconds for each drain.

**An alternative that was not built.** The first key could split the nodes into groups, and run `i` could choose within group `i`. That needs no ring to compute, but prompts with a
common first block would share the groups, whose sizes are uneven.

**The growth of deep runs** changes nothing on the trace at length 8: 3.15 against 3.13 in load, and 193 against 192 GPU seconds. It applies only from block 144 on. It stays,
because it cuts the runs of a chain of 512 blocks by a third, and because removing it would move blocks.

**Choice: runs of 8, each placed by its own hash.** No length meets all goals. Only 4 reaches 0.95 times memcached's load on every workload with default settings, but a crash then costs
nearly what it did without failover. 8 has 0.93 on conversations and 0.91 with empty caches, and a worse p99 wherever hosts have not cached a prompt. 6 misses both sets of goals, and 16 cannot carry the
peak in a flash crowd. A miss costs far more than a wait, so recomputation decides. Keeping the default also means that an upgrade moves only the runs that the rule had displaced, where another length
would make most blocks miss once. `--run-length 4` remains for clusters without host caches or with flash crowds. `size` takes the run length as a flag, and no longer selects one.
