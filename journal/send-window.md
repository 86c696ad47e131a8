# The send window on a busy CPU and at a moderate load

## Problems

1. Just above the highest load, [conversations lost hits](speed-after-failover.md#conversations-above-the-highest-load) while links were underused.
2. With a round trip of 2 ms, a restore of uncached blocks was slower than memcached's, and the window was a suspect.
3. p99 at load 1 was above memcached's.
4. In the simulation, a healthy node that moved blocks to a slow node reported a slow link.

All runs are scaled down, on four virtual machines with 8 cores whose speed varied during the hour. *Before* is 46b43f9, and *after* is the node of 8be3cda
with the same clients. a759f83 has most alternatives behind switches. The final series had no wrong hit and no late call.

## A thread that waits for a core

```sh
kvfence-bench links --nodes 12 --workload conversations --systems kvfence --warmup 120s --seed 8101 --no-search --loads 2.6,2.8,2.8
```

The loss is in the second overloaded step. The links allow a hit rate of about 0.82 there.

**The trigger is the host caches' growth.** They start to admit blocks under overload, and 25 of them allocate their memory on the nodes' cores.

| Change, without any to the scheduler | CPU use in that step | Hit rate |
|---|---|---|
| None | 0.83-0.99 | 0.45-0.80 |
| No host caches | 0.64 | 0.79 |
| The new node with 0.2.0's clients | 0.85, 0.91 | 0.81, 0.75 |
| No `MADV_COLLAPSE` in the host cache, two faster machines | 0.76-0.88 | 0.80-0.83 |
| The same on the slowest machine | 0.91, 0.92 | 0.67, 0.73 |
| No host caches, and 4 to 16 busy loops | 0.92-1.00 | 0.74-0.82 (0.2.0: 0.76-0.83) |

So the regression against 0.2.0 came from the clients' huge pages, which cost the nodes nothing on separate machines.

**The defect is older, and 0.2.0 has it too.** A log of each interval showed the node's thread away for 20 to 100 ms at a time. The window held 4 ms of the link, and
grew by at most 2 ms in an interval. The link ran dry, gets took longer than announced, and clients gave up on them. The low estimates were a symptom.

| Steps with a CPU use of 0.94 or more (0.2.0: 0.92) | Steps | Hit rate | Mean link use |
|---|---|---|---|
| 0.2.0 | 5 | 0.66-0.77 | 0.84-0.94 |
| Before | 13 | 0.45-0.79, median 0.59 | 0.72-0.94 |
| Latency from the last report that saw the bytes unacknowledged, which no late thread inflates | 2 | 0.71, 0.72 | 0.87, 0.88 |
| The same, and no thread rate in the forecast | 2 | 0.78, 0.81 | 0.94, 0.96 |
| The tight window of the next section alone | 5 | 0.49-0.64 | 0.70-0.83 |
| The same with a target delay of 8 ms | 2 | 0.51, 0.76 | 0.71, 0.92 |
| **The target latency includes the lateness of delivery reports**, halved in each interval | 3 | 0.70-0.74 | 0.90-0.91 |
| The same, reduced by an eighth in each interval | 4 | 0.64-0.72 | 0.80-0.90 |

In alternation on one machine, the hit rate was 0.55, 0.45 and 0.72 before, and 0.82, 0.74 and 0.73 after. In the scheduler's model, threads that wait for up to 40 ms keep
the link 0.99 busy instead of 0.80. With the CPUs exhausted, the hit rate is still below the links' limit, and some steps shed up to 16% of the writes.

- The lower bound of the latency was the first guess. It is short by a timer's period, so the estimator misses a real queue. With busy loops, p99 was 470 to 590 ms
  instead of 310 to 440 in eight of nine steps. Its two best steps, without the thread rate, ran on the fastest machine.
- The thread rate stays, because nothing else refuses gets when the CPU is the lasting limit. With the chosen change it caused at most a tenth of the long forecasts.
- Without the hosts' estimators, the slowest machine still fell to 0.71. Comparing a host with the link's window instead of its latency hid slow readers: the others' p99
  was 1 s in the model. Comparing it with the link's mean latency, and larger grants, had no visible effect.

With `--process-per-host` and seeds 8101 to 8103, the highest load was 2.23, 2.46 and 2.16 before, and 2.49, 2.47 and 2.21 after. memcached held 2.24, 2.36 and 2.20.
The search resolves 5%. Reads over loopback were 17.7 to 20.2 GB/s before, and 18.0 to 18.7 after.

### Breakers without a fault

Clients logged about 3,400 slow-link verdicts on closed breakers in nine runs. In 99% the baseline was over 60 MB/s, which a backlogged link of 47 MB/s cannot deliver. It came
from the benchmark's unthrottled warm-up or recovery. Only 48 had a reported rate under 25 MB/s. So the earlier guess, that busy nodes report too little, explains few of them.
The baseline has no maximum age, and such breakers still open in `links`.

## The order of gets

A fluid model compared orders at each node's link: 48 nodes, runs of 8, load 1, no round trip. Cells are p99 in ms for three seeds.

| Order | Uniform prompts | Zipf prompts |
|---|---|---|
| **Arrival** | 35, 34, 34 | 48, 72, 82 |
| Arrival plus the get's time on the link | 36, 36, 36 | 49, 72, 81 |
| Arrival plus the restore's time on the host's link | 36, 36, 36 | 50, 73, 83 |
| Arrival minus the get's remaining time | 37, 37, 37 | 52, 75, 86 |
| Shortest remainder | 53, 52, 51 | 69, 95, 132 |
| Fewest blocks sent, which interleaves the gets | 77, 74, 74 | 139, 236, 414 |

No order beat arrival, but the node did not keep it. At a moderate load every interval has a grant that meets an idle link, so the window only grew, and the kernel interleaved
the gets. A connection with half of the window also let the next get pass. With 12 nodes and no host caches, where the model has 49 to 53 ms:

| p99 at load 1, ms | No round trip | 2 ms |
|---|---|---|
| Before | 60, 60 | 70, 68 |
| No window | 64 | 72 |
| A fixed window of 192 KiB (256 KiB at 2 ms) | 55 | 57 |
| The same, and no get passes another | 49 | 56 |
| Another series, before; growth only in intervals without idle time; that, and no get passes | 55-61; 55-57; 52 | |
| **Three seeds, two steps each, after a step at load 1.9: before; after** | 55-63; 53-59 | 64-73; 57-67 |

The window is now reset to the rate times the target latency and a timer's lateness whenever the backlog ends, and the rule of half a window is deleted. All 12 pairs of
steps improved, by 7% on average. In the scheduler's model, the forecast's error with one host fell from about 20 to 3 ms.

- **A link that has never been saturated has no window, and gains nothing.** Runs that start at load 1 showed no gain.
- A connection that cannot fill the link lets later gets pass once its socket is full. On a link so slow that the whole window fits in one socket, a connection that waits for a
  retransmission delays the others until it counts as stalled, after 50 ms.
- At 2 MiB, sockets fill at once, so several gets still share the link. That was not measured.

## A round trip of 2 ms

`tellwick` without host caches on 24 nodes, seeds 8101 to 8103, two steps each at load 1. **The target of 1.1 times memcached's latency is missed.**

| p50 / p99, ms | memcached | Before | After |
|---|---|---|---|
| No round trip | 13-15 / 32-36 | 21-22 / 53-62 | 21-22 / 51-66 |
| 2 ms | 15-17 / 35-40 | 24-26 / 61-73 | 24-25 / 62-68 |

The round trip adds 2.3 ms to memcached's median and about 3.3 ms to kvfence's. The window does not cause that: without any, the median was 27 ms instead of 26. A run of 256 KiB
exceeds TCP's initial window, which probably explains the rest, and a process cannot set that window. The larger gap exists without a round trip. It is placement, because a node
sends a run of 8 in 5.6 ms and often has two or three runs of one restore.

On separate machines, 24 nodes on three of them served 4 KiB blocks, so that round trips dominate:

| p50 in three runs, ms | memcached | Before | After |
|---|---|---|---|
| Prompts with unique tails | 5.3, 5.0, 5.6 | 7.1, 7.3, 7.5 | 6.7, 7.1, 7.7 |
| `--unique-fraction 0` | 5.2, 5.5, 6.0 | | 5.9, 5.7, 6.3 |

So the node adds no round trip. By its source, the client does: after a miss within a run, it asks the node to which the run may have been split.
With 32 KiB blocks the tunnels were the limit, and p99 varied from 32 to 146 ms for both builds.

## One slow host beside light traffic

A timer of 1 to 2 ms makes a fast host's latency look like a queue, and the slow host's bytes keep the interval busy. The interval then gave the slow host's rate to the link.
The rule was that two hosts had acknowledged payload. Now two must have a backlog throughout the interval. In `kvfence-simulation measure megabyte-rate --load 0.1
--node-gigabits 3.125 --client-gigabits 12.5 --block-bytes 256KiB --seconds 150 --seed 1`, the breakers that closed again fell from 19 to 0.
