# Hot runs

## Problem

Without host caches, 48 nodes held 0.74 times memcached's load on `tellwick`: one link was 0.98 busy while the mean was 0.57. At load 1, p50 and p99 were 20 and 52 ms against 12 and 30, and
`conversations`, which has nothing hot, showed the same gap. All runs here are `kvfence-bench links`, scaled down by 64 unless a row says otherwise.

| `conversations`, p50/p99 in ms | Idle links | Load 0.3 | Load 1 |
|---|---|---|---|
| memcached | 14.4 (the host's link needs 14.0) | 15/27 | 14/33 |
| Runs of 8 | 14.6 | 15/33 | 19-22/47-61 |
| Runs of 1 | 14.5 | 15/32 | 15-17/34-41 |

So round trips, the client's window and the code's speed explain nothing. The gap is the queueing of whole runs: each takes 5.6 ms of a link, and a restore waits for the worst of ten.

## Options

A FIFO model of the links, which is not committed, ranked them first. Cells are ranges over four seeds, with the 40 most popular prompts treated as hot.

| Design | Highest load | p99 at load 1, ms | Gets of a restore |
|---|---|---|---|
| Blocks placed one by one, as in memcached | 1.93-2.06 | 27-29 | 37 |
| Runs of 8 | 1.03-1.38 | 51-181 | 9 |
| Spread: each hot block on the first node for its own key | 1.89-2.10 | 29-33 | 27 |
| Move: a hot run to its second target if that has less load, chosen offline | 2.00-2.16; 2.38-2.41 with 400 prompts | 33-35 | 9 |
| **A replica on the second target, and the shorter queue** | 2.47-2.55; 2.57-2.67 with 150 prompts | 28-29 | 11 |
| A replica of each block by its own key, and the shorter queue | 2.61-2.69 | 27-29 | 18-24 |
| The same, but the replica's queue is not compared | 2.20-2.28 | 28-31 | 19-27 |

Spreading can only reach memcached's own imbalance. Any static rule balances the means, and leaves the queues that chance builds. The first three were then built, on one transfer and one redirect.
The commit "Try spreading hot blocks and moving hot runs" has them behind variables. One run each on 32 cores, seed 5001, where memcached held 1.95:

| Design | Highest load | p99 at load 2, ms | p50/p99 in two steps at load 1 |
|---|---|---|---|
| None | 1.44 | | 20/52 |
| Spread, from a use count of 40 | 2.00 | 200 | 18/48, 17/41 |
| Move, if the receiver's demand with the run stays below the sender's | 2.31 | 97 | 19/48, 19/48 |
| **Replica** | **2.68** | 55 | 18/44, 17/45 |

In that experiment the two losers keep the first copy and redirect every get, so it shows their load and not their cost in a crash. The balanced links' limit is 2.6; a step passes slightly above it because it lasts 4 s.

## Why a replica is also the simplest

The second target of a run's key is a target of every placement of that run. A replica therefore keeps its placement, and is a substitute's copy that the first target has offered. Its transfer is a move, with the same checks
of lease, checksum, purge and age. The first node keeps its copy and stays the one that readers ask, so the search, `not_found`, splits and the handover's invariant do not change. A real move needs a forwarding record at the first node,
which a duplicate store, a split and a restart must respect, and a crash of either node then loses the run. Nothing is deleted, so nothing oscillates, and nodes need not know each other's load: the reader carries one backlog to the other node.

| Decision | Reason |
|---|---|
| The backlog is in bytes, not time | At load 1, 1 to 14 of 48 nodes had an estimate of their link's rate. |
| A replica's get has a share of the link | Other moves wait for all gets, so they never pass on the node that needs them. |
| The host cache names a replica's bytes by the first node's commit | It would otherwise hold them under an epoch that no probe asks. The checksums must be equal. |
| A sixteenth of the memory | It holds about 300 of the 2,000 prompts. A replica earns no hit, and a miss costs more than a wait. |
| No redirect while a target's breaker is open | With one slow node of two in the simulation, settled p99 was 134 ms with such redirects, and 113 ms without. |
| A reader reports an absent replica | Renewing each replica in every half-life would open about 28 connections a second on each node (calculated). |

## Results

New seeds on 32 cores, one run each. No hit was wrong and no call late. The warm-up is unthrottled and makes few replicas, so the step at load 1 includes their creation.

| `--warmup 10s --systems memcached,kvfence-uncached`, seed | Highest load | memcached | Ratio | p99 at load 1, ms | memcached | Ratio |
|---|---|---|---|---|---|---|
| 6001 | 2.43 | 1.83 | 1.33 | 44 | 33 | 1.33 |
| 6002 | 2.55 | 2.00 | 1.28 | 43 | 35 | 1.23 |
| 6003 | 2.43 | 1.59 | 1.53 | 41 | 28 | 1.46 |

| Other cases, seed 6001 | Result |
|---|---|
| `conversations` | p99 49 ms against 32. Load 2.40 passed and 2.25 failed, both with the CPUs 0.8 busy; memcached passed both. With seed 5001, 2.31 against 2.43. |
| `flash-crowd` | 2.3 passed and 2.8 failed; memcached failed 1.35. With seed 5001, 2.7 passed and 3.2 failed. |
| `tellwick` with host caches, 120 s of warm-up | 5.5 failed with the CPUs 0.93 busy and the busiest link at 0.84, so the machine was the limit |
| A crash, in the simulation of 48 nodes for 15 s, seeds 3 and 4 | 118 and 120 GPU seconds of recomputation, against 130 and 129 without replicas |
| `--round-trip 2ms`, 24 nodes, 16 cores of a busy machine | p99 at load 1 fell from 93-115 ms to 52-59 ms |
| `--divisor 1`, 6 nodes, 20 prompts, 12 cores of a busy machine | At load 1.5, the busiest link fell from 0.93 to 0.64 with a mean of 0.6, and p99 from 1,004 to 225 ms |

## Wrong guesses

- The first threshold was what the client receives in a round trip and 1 ms. A client's measured rate is a maximum, so only 1.5% of the blocks were redirected. The node now subtracts the millisecond, at its own rate.
- A redirected get waited for the locations of all earlier blocks, like any second request. That was the slowest node's reply, 10 to 15 ms later.
- Balance made the simulation's overload worse: p99 rose from 290 to 770 ms. The redirects were not the cause. Hot nodes had cut most prefixes early, which hid that a client's rate estimate took a busy node's wait for
  its own link's, whenever another call had begun the round. It fell to a twentieth. With that fixed, p99 is 322 to 330 ms, and the hit rate 0.49 to 0.54 against 0.49 to 0.52.

## What stands in the way

**Replies wait in the link's queue.** A link that has never been saturated has no [window](send-window.md), so the kernel interleaves all gets, and a reply without payload waits behind them. In traces of the slowest 1% at load 1,
redirects and admissions arrived after 9 to 27 ms. A fixed window of 190 KB lowered p99 by only 3% (six pairs of steps, from +7% to -14%), and was not kept. Replies also wait at the host's link, which the restore itself fills.

**`conversations` has nothing to replicate.** Each prompt is read once in 6 s. The model needs replicas of all open conversations, 40% of the memory, to reach memcached's p99. With a threshold of 2 uses, and with a third of the memory too,
p99 stayed at 42 to 55 ms during 30 s, and the transfers added 3 to 15% to the links' load.

**A flash crowd** halves its backlog with two nodes. A replica for each block would divide it by eight, for twice the requests. It was only modelled, and only on steady traffic.

## Checks

`tests/hot_runs.rs` in the simulation runs the random fault schedules with backlogged links and hot prompts, and kills, restarts, pauses and cuts off each of the two copies without a miss. The handover's random histories
run a second time with hot blocks. The abstract move model already lets the sender keep and serve its copy.

## One run that cannot be redirected held back the others

The long simulation of a lossy node failed: p99 stayed at 66.9 ms against 32.4 without the fault, although every client avoided that node. The first guess was that probes still waited for its retransmissions.
A log of the gets showed one healthy node with three times the others' backlog. It shared a hot run with the lossy node, and a get that contained this run forbade redirects for all its runs.
Such a run now has its own get, and p99 is 34.0 ms (one seed).
