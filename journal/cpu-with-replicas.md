# CPU time with replicas

## Problem

On `tellwick` with host caches, 48 nodes and 32 cores, the first step at load 4 used 10 to 16% more CPU time than on ed770e7e. The CPUs limit the highest load of that workload.

## Method

`perf record -F 499 -e cpu-clock -- kvfence-bench links --systems kvfence --nodes 12 --warmup 120s --loads 4,4.01,4.02 --no-search --step-duration 4s`, scaled down by 64, on 8 cores, with seeds 3 and 4.
Only the samples within the steps count. The new version is b590122b, and the one without replicas is the same with an unreachable `MIN_USE_COUNT`.

The machine was busy, and has no instruction counter. Steps of one run with equal work differ by up to 48%, so a difference of a few percent in a total proves nothing.

## Results

| Samples in six steps | ed770e7e | New | New without replicas |
|---|---|---|---|
| Nodes: I/O threads | 13,875 | 15,192 | 14,904 |
| Nodes: move and scan threads | 82 | **1,345** | 131 |
| Nodes: other threads | 482 | 487 | 316 |
| Clients: I/O threads | 16,964 | 17,156 | 17,751 |
| Clients: control threads | 923 | 1,255 | 1,227 |
| Clients: host cache thread | 5,592 | 4,195 | 4,376 |
| Load generator | 7,593 | 7,101 | 7,317 |
| **Total** | 45,511 | 46,731 (+2.7%) | 46,022 (+1.1%) |
| The first step of each seed | 7,731 and 5,775 | 8,238 and 7,222 (+14%) | 6,542 and 7,162 (+1%) |
| The later steps | 32,005 | 31,271 (-2%) | 32,318 (+1%) |

Two earlier pairs with one step of 6 s, seeds 1 and 2 and a slightly older build, had +26% and +13%. The load generator's own samples rose by 23% and 12% in them, so most of that may be the machine's speed.
All four first steps were higher, which suggests a transient, but does not prove it.

| Suspect | Finding |
|---|---|
| The transfer of [replicas](hot-runs.md) | The largest part that is above the noise: 2.2 to 3.6% of all samples in each step, on the move and scan threads alone. The sender's work on its I/O threads comes on top. It had not ended after three steps, although the busiest link was only 0.43 to 0.54 busy. |
| Tables of replicas, and the sample of removals for `diagnose` | B-tree searches on the nodes' I/O threads rose from 65 to 256 of about 25,000 samples in the earlier pairs, or by 0.7%. The three most frequent ones are in `ReplicaTable::replicas`, `RemovalLog::samples` and `ReplicaTable::ranks`. No other symbol rose by more than 0.5%. |
| Redirected gets | With 4 nodes, the clients' `sendmsg` calls rose by 3%, and the nodes' `recvmsg` calls by 5%. |
| The [progress file](shared-link.md) | Not the cause with 4 nodes: the control threads opened one file in the whole step. |
| Kept stores | The host cache's thread uses a quarter less than before. Their copy on the I/O threads was not separated. |
| The link's queue on the node | None of its functions is among the 32 that rose most on the nodes' I/O threads. |
| System calls | 610,607 before and 601,147 now, in 6 s at load 3 with 4 nodes (`perf record -e raw_syscalls:sys_enter`, which lost two chunks of the new version's run). The move threads made 82 connections. |

## Decision

No code changed. No needless call, wakeup or scan reaches 1%, and each larger gain changes a decision or the protocol, so it needs the long simulations.

| Option, none of them built | Limit of the gain | Cost |
|---|---|---|
| Request a replica only if the backlog lasts, and not for one burst | The 3% of the transfers, and the sender's part | A flash crowd gets its replicas later |
| Keep the connection between two offers | A part of that 3% | Open connections between all pairs of nodes |
| Hash tables for the replicas and the samples | 0.7% | More index bytes for each block |

The next measurement should repeat the three steps with 48 nodes on an idle machine. If only the first one is higher, the benchmark measures the creation of replicas, which its unthrottled warm-up mostly omits.
