# Where the time goes

## The question for many machines

One machine runs 48 nodes and 400 clients only with all bytes divided by 64, which hides the CPU time of copies. With blocks of 2 MiB on 148 separate machines:
what share of the peak do they carry, what limits it, and which machines are last? Three machines first measure what a machine's network carries, to size that run.

## The main job on 148 machines, at ed770e7e

48 nodes with 5 cores and 16 GiB, and 100 hosts with 6 cores and 4 clients each: `tellwick` with 2,000 prompts and blocks of 2 MiB, seed 6101. Each cell is one run.

**The counts and the bytes are full size, and the load is not.** These are virtual machines whose traffic passes a software tunnel on one core. With iperf3 from all hosts at once,
a node sends 0.61 GB/s (at most 0.95), a fifth of the 25 Gbit/s that the target assumes. All 48 carry 29.4 GB/s, which is 0.54 of the peak. The timeout is therefore 8 s instead of 1 s.
The machines differ in speed, and the hypervisor takes up to 3.7 cores from some.

```sh
kvfence-bench replay --workload tellwick --seed 6101 --shard INDEX/100 --deadline 8s --verify sampled --rate 4500 --duration 20s --start-at TIME
python3 tools/measurements/measure_machines.py record --interface INTERFACE    # on each machine; then `summarize`
```

| Phase | Limit, and how it was counted | Half | 90% | Last, or slowest 1% | Hit rate (0.867 at best) | Where the time went, for the median machine | Why the last were last |
|---|---|---|---|---|---|---|---|
| 48 nodes start | 7.1 s: the fastest node's 35.5 CPU s on 5 cores | 10.5 s | 12.9 s | 14.7 s | | 73% computing, nearly all in the kernel, for the first touch of 16 GiB | Slower machines: 56 to 62 CPU s for the same work, or a stolen core |
| 100 hosts store the prompts, about 336 GB | 11.4 s at 29.4 GB/s | 28.8 s | 30.3 s | 30.8 s | | 3 s for the generator's buffers. Then a host sends 0.12 GB/s with 85% of its cores idle, and retransmits 320 packets a second: it waits for lossy tunnels. | No tail. memcached: 34.1, 36.8, 37.3 s |
| Restores at 0.05 of the peak | 0.28 s for 80 blocks at 0.61 GB/s; 0.44 s for 128 | 0.77 s | 2.4 s | 4.1 s | **0.75** | Nodes: 7% of their link, 1.3% of their cores in kvfence, no disk. They wait for their own window. | One slow connection on a node, [below](#one-slow-connection-held-a-nodes-link) |
| memcached | | 0.61 s | 1.2 s | 1.9 s | 0.86 | 9% of the link | |
| At 0.15 | The same | 0.95 s | 2.3 s | 4.8 s | **0.64** | 21% of the link, 2.5% of the cores; 41% of the restores end as `overloaded` | The same. The busiest node sends 1.8 times the mean. |
| memcached | | 1.5 s | 4.8 s | 7.3 s | 0.86 | 28% of the link | Not measured |
| At 0.25 | The same | 0.89 s | 2.3 s | 3.7 s | **0.47** | 28% of the link, 3.6% of the cores | The same |
| memcached | | 1.7 s | 5.8 s | 8.0 s | 0.85 | 49% of the link | 8% reach the timeout |
| At 0.25, with host caches after 60 s | | 0.59 s | 1.4 s | 2.4 s | **0.73** | 22% of the link; the caches serve 37% | The same |

No hit was wrong, and no call was late. **The machines mostly waited,** so the coordination had to change, and not the work.

## The full request rate on one machine, at ed770e7e

`kvfence-bench links --seed 5001` on 32 idle cores, with the bytes and link rates divided by 64. A restore of 80 blocks needs 13 ms on a host's link, and one of 128 needs 21 ms.
Hosts' links have a burst allowance, so single restores can be a little faster.

| System | Highest load | Limit | p50, p99 at load 1 | At the highest load: busiest link, mean, CPUs | What ends it |
|---|---|---|---|---|---|
| memcached | 1.95 | 2.61, balanced links | 12, 30 ms | 0.92, 0.76, 0.26 | One node has more work |
| No host caches | 1.44 | 2.61 | 20, 52 ms | 0.98, 0.57, 0.28 | One node has 1.7 times the work |
| Host caches, warmed for 120 s | 5.13 | 6.2, with their 57% of the hits | 6, 31 ms | 0.98, 0.87, 0.79 | Links and CPUs are both nearly full |

At 5.39 a node measured a rate of zero and announced the largest possible wait. Adding a round trip to it panicked, and restarted, the state machines of dozens of clients. Clients now bound a wait when they decode it.

## One slow connection held a node's link

The nodes' estimates of their own link swung between 14 and 730 MB/s within seconds, and they announced waits of up to 6 s.

**The wrong guess was jitter:** that stalls of the virtual machines looked like a queue. These variants ran one after another on the same cluster, for 16 s each:

| Variant | Load | Hit rate | Restores that end as `overloaded` | p50, p99 |
|---|---|---|---|---|
| Unchanged | 0.15 | 0.64 | 35% | 0.82, 3.1 s |
| The target latency includes the longest recent gap between acknowledgements, up to 50 ms | 0.15 | 0.73 | 23% | 0.81, 3.0 s |
| The rate is the median of 25 intervals instead of 5 | 0.15 | 0.67 | 30% | 1.3, 5.8 s |
| Both | 0.15 | 0.74 | 18% | 1.0, 3.3 s |
| No window at all | 0.15 | 0.85 | 0.3% | 0.74, 2.9 s |
| Both, with gaps up to 100 ms | 0.25 | 0.64 | 33% | 1.0, 3.3 s |
| No window at all | 0.25 | 0.81 | 0.5% | 1.2, 4.0 s |

A log of each acknowledgement showed the cause. One connection delivered 10 MB/s and had 3 MB in flight, which filled the link's window. It was then the only sender, so its latency was the
lowest and its rate was the link's. The window shrank from 12 MB to 64 KiB within 330 ms, and no other host could send and correct that. The tests had slow hosts only with a lasting backlog, which gives a host its own window first.

The scheduler's model reproduces it when every host is 2 to 40 times slower than the link. A node without any window loses the order of gets and the tenants' shares, so the rule changed instead:
**payload that is late closes the window for its own connection, but for others by at most an eighth for each host.** The next host's payload then shows whether the link or the route is slow.

| Rule, in the model | Gets cut at loads of 0.2, 0.5, and 0.5 with a narrower link | p90 of the added delay |
|---|---|---|
| Unchanged | 30, 43, 46% | 365 to 528 ms |
| Late after 2 target latencies; a host counts for a quarter | 0.7, 0.6, 4.0% | 16 to 101 ms |
| For an eighth | 0.1, 0.5, 1.5% | 12 to 31 ms |
| **And the link's rate needs the backlog of 3 hosts instead of 2** | 0.1, 0.2, 0.2% | 9 to 30 ms |
| And payload that a later grant has passed counts for nothing | 0.1, 0.2, 0.04% | 8 to 26 ms |
| For a sixteenth, or late after 1.5 latencies | Similar | Each fails another test of the model |

Counting nothing was left out: the kernel shares a full link by socket, so every connection can be passed, and their number would have no bound.
Three slow hosts alone still look like a slow link. The estimate then falls to their sum until another host's payload raises it.

## The main job on 148 machines, after the changes

The question: does the model's fix hold on the machines that showed the fault, together with replicas of hot runs, and what does a pause of 6 nodes cost there?

The same sizes and commands, seed 6102, with the code of d349f5b6 built without LTO. These were other machines, and worse ones: a node sends 0.50 GB/s with iperf3, so all carry 24 GB/s,
and the hypervisor took more CPU time from them. So compare with memcached in this table, and only roughly with the first one. Each cell is one run.

| Phase | Limit | Half | 90% | Last, or slowest 1% | Hit rate (before) | Where the time went, for the median node | Why the last were last |
|---|---|---|---|---|---|---|---|
| 48 nodes start | 7.6 s, the fastest node | 10.2 s | 12.1 s | 14.0 s | | As before | Not measured again |
| 100 hosts store the prompts | 14 s | 34.4 s | 37.4 s | 38.4 s | | Not measured again | No tail. memcached: 49, 55, 56 s |
| Restores at 0.05 | 0.34 s for 80 blocks; 0.54 s for 128 | 0.91 s | 1.6 s | 2.8 s | 0.84 (0.75) | 11% of the link, 1.9% of the cores in kvfence | None ends as `overloaded`; before, 19% |
| At 0.15 | The same | 1.2 s | 2.4 s | 4.5 s | 0.80 (0.64) | 32% of the link, 5% of the cores | 6% `overloaded`, 4% `node_stalled`. A tenth of the nodes lose 2.1 of their 5 cores or more. |
| At 0.25 | The same | 1.6 s | 3.1 s | 6.5 s | 0.72 (0.47) | 51% of the link, 6% of the cores | 20% `overloaded`, 4% `node_stalled` |
| memcached | | 2.5 s | 6.8 s | 8.0 s | 0.83 | 57% of the link | 910 blocks reach the timeout |
| At 0.35 | The same | 1.7 s | 3.3 s | 5.9 s | 0.63 | 60% of the link, 7% of the cores | 39% `overloaded` |
| At 0.25, with host caches after 60 s | | 0.72 s | 2.0 s | 3.6 s | 0.83 (0.73) | 31% of the link; the caches serve 39% | 4% `overloaded`, 3% `node_stalled` |
| At 0.15, while 6 nodes are paused for 20 s | | 0.97 s | 2.0 s | 4.5 s | 0.69 | | The hit rate is 0.85 before, 0.56 to 0.68 in the next 10 s, and about 0.72 after that |

No hit was wrong, and no call was late, also through the pause. The six nodes rejoined under new epochs. memcached's run at 0.15 is left out, because 62 of its hosts missed the start time.

**The window is no longer what limits the hit rate.** At 0.25, on the same machines, one after another:

| Variant | Hit rate | Blocks that end a prefix, of about 1,000 restores: `overloaded`, `node_stalled` |
|---|---|---|
| Unchanged | 0.77 | 102, 23 |
| No windows | 0.77 | 26, 87 |
| Gaps of up to 50 ms in the target latency; that and the median of 25 intervals | 0.69; 0.73 | 202, 82; 160, 88 |
| No bound on [the link's queue](link-queue.md); that and no windows | 0.74; 0.69 | 218, 40; 149, 129 |
| Gaps of up to 100 ms, 25 intervals, a host counts for a 32nd, no bound | 0.77 | 17, 140 |
| No window for the link, but for each host | 0.76 | 77, 109 |

The differences are within the machines' noise, so none was kept.

## What stands in the way

The median restore is 2.7 times its limit on nearly idle links, and the slowest 1% five times. memcached's were 2.2 and 4.3 times on the first machines.

- **One connection carries 0.13 to 0.28 GB/s here** (iperf3 between two idle machines), and some 0.01. A run of 16 MiB waits for one connection, and a restore for its slowest run.
- **A node whose virtual machine is silent for 200 ms ends the prefix,** although the timeout is 8 s. So does a wait of a quarter of the timeout. memcached waits instead, which gives it more hits and a longer tail.
  With real prefill times, waiting is usually cheaper. Reads [now wait](stall-wait.md) for a silent node.
- **A node's estimate of its link is still low:** 0.17 GB/s on average, against 0.50 with iperf3. Three slow hosts look like a slow link.
- These machines cannot carry the peak of 63 GB/s, and one machine with 32 cores [carries 52 to 54](cpu-limits.md). The full load at full size has not run anywhere.

## The question for many machines, at 7c1b6325

At a fifth of the load that their links carry, 12 nodes and 24 hosts of 0.4.0 had a p99 of about the whole timeout, and 1.1 to 1.8 times memcached's. One machine does not show that.
Which connection or machine do the slowest 1% wait for? The same 36 machines answer that, with a build that logs each get and block. Then 148 machines run the main job at full size, before and after the changes.

## The main job on 148 machines, at 7c1b6325

48 nodes with 4 cores and 13 GiB, and 100 hosts with 2 cores and 4 clients each, without host caches. The command is the one above, with seed 7301, and with `--backend memcached-async --connections 4` for memcached.
Each cell is one run of 20 s with new clients, first all of kvfence and then all of memcached. A throwaway patch logged each grant, get, admission and block of each restore.

**The links,** with plain TCP streams: one connection carries 0.18 GB/s (0.08 to 0.26), and a host with six carries 0.35. All hosts at once carry 32 GB/s, which is 0.67 for each node and 0.59 of the peak's hits.
So a restore of 80 blocks needs 0.48 s, and one of 128 needs 0.77 s. The machines are virtual, differ in speed, and lose up to 2.4 cores to the hypervisor.

| Phase | Limit | Half | 90% | Last, or slowest 1% | Hit rate | Where the time went, for the median node | Why the last were last |
|---|---|---|---|---|---|---|---|
| 48 nodes start | 7.8 s, the fastest node | 10.4 s | 12.3 s | 13.8 s | | Not measured again | Not measured again |
| Restores at 0.05 of the peak | 0.48 s; 0.77 s | 0.60 s | 1.05 s | 1.9 s | 0.83 | Not evaluated | **The client's window.** The node that finished last got its first get after 1.5 of 2.2 s. |
| memcached | | 0.50 s | 0.90 s | 1.5 s | 0.84 | | |
| At 0.15 | The same | 0.78 s | 1.7 s | 2.9 s | 0.83 | Sends for 24% of the time, computes on 5% of its cores in kvfence and 10% in the tunnel and the kernel, no disk. It waits for gets. | **One slow node:** 19 of the slowest 41 waited for it, at 130 ms a block. It also caused 15 of the 25 `overloaded` (3%). |
| memcached | | 0.64 s | 1.5 s | 2.4 s | 0.86 | Sends for 25% | |
| At 0.25 | The same | 0.98 s | 2.5 s | 4.6 s | 0.82 | Not evaluated | Another slow node: 26 of the slowest 67, and 62 of the 78 `overloaded` (6%). The window held back the last node's first get for 2.9 of 5.8 s. |
| memcached | | 0.87 s | 2.3 s | 4.7 s | 0.86 | | |
| At 0.35 | The same | 1.4 s | 2.9 s | 5.2 s | 0.71 | Sends for 52%, 8% of its cores in kvfence | 13 of the slowest 20 were on two hosts, one of which lost 1.2 of its 2 cores. 26% end as `overloaded`. |
| memcached | | 4.2 s | 8.0 s | 9.0 s | 0.79 | Sends for 59%, with five times the retransmissions | The timeout |

Three hosts had no request in the first run, and so stored no prompts. That lowers both hit rates there. No hit was wrong, and no call of kvfence was late.

**The machines mostly waited,** for two estimates that were too low:

- **A new client's rate.** It starts at 10 MB/s, which allows two blocks from one node. If that node is slow, the client measures only what its window let through, and the other nodes stay idle for 0.5 to 1.7 s.
- **A node's rate.** Jitter shrinks its windows, the smaller windows lower its throughput, and its forecast then refuses gets that had seconds left.

## What each window costs on 36 machines

12 nodes with 4 cores and 24 hosts with 2: 96 clients, 300 prompts, blocks of 512 KiB, a timeout of 1 s, seed 7201. One connection carries 0.17 GB/s, a host 0.5 and a node 0.87, so a restore of 80 blocks needs 84 ms.
Switches in the throwaway patch removed the windows. The runs of a row had the same requests, one after another.

| p50, p99 in ms; restores that ended as `overloaded` | memcached | Unchanged | No window of the link and the hosts | No bound on the link's queue | Neither |
|---|---|---|---|---|---|
| 1,900 lookups a second, 399 restores | 86, 365 | 133, 705; 32 | | | 106, 414; 3 |
| 3,000, 632 restores | 143, 627 | 124, 569; 5 | 123, 487; 9 | 133, 532; 11 | 112, 561; 0 |
| 3,000, 612 restores | 90, 451 | 111, 383; 0 | 122, 594; 3 | 118, 414; 0 | 106, 358; 0 |

Without the client's window, the median was up to 12% lower and the p99 no better. These clients made several calls each, and their blocks were small.
At 5,600 lookups a second, memcached had a hit rate of 0.64 and a median of 893 ms, against 0.86 and 133 ms.

**Runs that follow each other mostly measure which machine was disturbed.** So four systems then ran at the same time, with 800 lookups a second each, twice for 50 s.
The p99 was 614 and 692 ms against memcached's 502 and 565, and 479 and 494 without the node's windows. Beside that other traffic, 3 and 6% of the restores ended as `node_suspected`, in episodes of up to 7 s in which many hosts avoided a node at once.

## The same 36 sizes after the first changes, at 90deaa5c

Other machines, with two slow nodes and two slow hosts; seed 7202. 7c1b6325, 90deaa5c and memcached ran at the same time, each with its own 1,000 lookups a second, three times for 50 s.
90deaa5c has the gate on overloads, the node's windows for jitter and the adaptive stall timeout, but no change to the client's window.

| | 7c1b6325 | 90deaa5c | memcached |
|---|---|---|---|
| p50, ms | 116, 140, 134 | 119, 119, 156 | 104, 142, 143 |
| p99, ms | 1,012, 1,012, 1,008 | 840, 1,004, 745 | 918, 639, 754 |
| Restores that ended as `overloaded` | 4, 2, 2 of 1,575 | 0, 1, 3 of 1,679 | |
| As `node_suspected` | 1, 5, 82 | 0, 19, 1 | |
| At their deadline | 10, 9, 5 | 3, 6, 1 | 10, 1, 2 blocks |
| Alone at 5,600 lookups a second: hit rate, p50 | 0.80, 163 | 0.79, 153 | 0.70, 676 |

In that last row, one slow node caused over 80% of the `overloaded` in both builds.

## The same 36 sizes after all changes to reads, at 000e5cb8

Other machines, with one slow node; seed 7203. Release 0.4.0, 000e5cb8 and memcached ran at the same time, each with its own 1,000 lookups a second, four times for 50 s. Each run measures about 440 restores.

| | 0.4.0 | 000e5cb8 | memcached |
|---|---|---|---|
| Hit rate | 0.799, 0.863, 0.834, 0.854 | 0.865, 0.869, 0.851, 0.862 | 0.869, 0.864, 0.863, 0.862 |
| p50, ms; the limit is about 84 | 111, 140, 118, 139 | 154, 131, 144, 143 | 116, 111, 146, 111 |
| p99, ms | 791, 590, 528, 565 | 713, 438, 598, 483 | 494, 430, 502, 502 |
| p99 over memcached's | 1.60, 1.37, 1.05, 1.13 | 1.44, 1.02, 1.19, 0.96 | |
| Restores that ended as `node_suspected`, `overloaded` or `node_stalled` | 90, 12, 74, 28: about 12% | 1, 1, 17, 0 of 2,121 traced ones: 0.9% | |
| Alone at 5,600 lookups a second: hit rate, p50 | 0.841, 170 | 0.860, 162 | 0.789, 502 |
| Alone, one second of 9,000 lookups from new clients: hit rate | 0.56 | 0.54 | 0.83 |

**The targets of 0.5% and of memcached's p99 are missed.** 0.4.0's lower medians come with its shorter prefixes. In the last row, kvfence refused over half of the restores as `overloaded`.

**What stands in the way is the size of a run beside one slow machine.** That node was the last one for 75 of the slowest 109 restores. They had 15 to 17 blocks on it and spent 300 to 390 ms on those, after waiting 40 to 140 ms for their first get there.
memcached spreads single blocks, so a restore has about 7 on each node. With `--run-length 1`, one earlier run had a p99 of 406 ms against 705, at the cost of a request for each block.

## The main job on 148 machines, at 000e5cb8

The same sizes and commands as at 7c1b6325, on other machines, with seed 7302. One connection carries 0.19 GB/s, a host 0.35, and all hosts 31 GB/s, so the limits are the same: 0.48 s for 80 blocks, and 0.77 s for 128.
All runs of 000e5cb8 came first, then memcached's, then those of release 0.4.0. Each cell is one run. memcached was much slower than on the first machines, for a cause that was not examined, so **its rows show no ratio.**

| Phase | Half | 90% | Last, or slowest 1% | Hit rate | Restores that an estimate ended | Where the time went, for the median node | Why the last were last |
|---|---|---|---|---|---|---|---|
| 48 nodes start | 9.4 s | 11.0 s | 13.8 s | | | Not measured again | Not measured again |
| Restores at 0.05 of the peak | 0.56 s | 0.96 s | 2.8 s | 0.85 | 0 of 266 | Sends for 8% of the time, 2% of its cores in kvfence | All three were on two slow hosts |
| 0.4.0 | 0.64 s | 1.15 s | 2.1 s | 0.86 | 0 | | |
| memcached | 0.57 s | 1.10 s | 3.1 s | 0.85 | | | |
| At 0.15 | 0.84 s | 1.6 s | 2.4 s | 0.86 | 0 of 778 | 26%, 5% | Two slow nodes: 20 of the slowest 39, with 13 blocks in 1.5 s |
| 0.4.0 | 0.89 s | 1.9 s | 3.1 s | 0.84 | 15 | | |
| memcached | 1.9 s | 7.5 s | 8.0 s | 0.83 | | | |
| At 0.25 | 1.3 s | 2.6 s | 5.9 s | 0.86 | 0 of 1,258; 6 reached their deadline | 40%, 8% | All 13 were on two hosts |
| 0.4.0 | 1.3 s | 2.7 s | 4.3 s | 0.76 | 250 | | |
| memcached | 4.9 s | 8.0 s | 8.0 s | 0.72 | | | |
| At 0.35 | 1.7 s | 3.2 s | 7.0 s | 0.70 | 537 of 1,881 | 54%, 9% | 17 of 19 were on two hosts. Two nodes caused half of the `overloaded`. |
| 0.4.0 | 1.6 s | 3.2 s | 4.8 s | 0.63 | 782 | | |
| memcached | 8.0 s | 8.8 s | 13 s | 0.38 | | | |

No hit was wrong. One call was 10 ms late: it had its outcome 3 ms after the deadline, and its task ran 57 ms later. Three hosts had no request at the lowest load.

The median at the lowest load is 1.2 times its limit, and the last node gets its first get after 98 ms instead of 187. Up to a quarter of the peak, no estimate ends a restore. The price is a longer tail at high loads, because those restores now complete.
