# Speed after the failover work

The client's state machine and driver, the node's session and scheduler, the host cache and placement were rewritten after 0.2.0 (`a434820`).
Did anything become slower? All runs are release builds on an otherwise idle virtual machine with 32 AMD EPYC cores, with the builds in
alternation. Each of the three series had another machine, so compare only within a table. No run on links had a wrong hit or a late call.

## Loopback

```sh
kvfence-bench micro --sweep block-count --block-count 1,4,16,80 --case-duration 600ms
kvfence-bench compare --system kvfence --measure read,write --step-duration 2s --working-set 4GiB --memory 8GiB --buffer-memory 3GiB
```

Times are p50 in ms, for blocks of 2 MiB, in each of three runs. `d20da42` is the rewritten code before any change for speed.

| First series | `d1ccfc7` | `a434820` | `d20da42` | Prototype |
|---|---|---|---|---|
| Store of 1 | 1.35, 1.53, 1.43 | 1.39, 1.43, 1.39 | 1.27, 1.22, 1.17 | 1.25, 1.40, 1.17 |
| Store of 4 | 2.27, 2.42, 2.45 | 2.30, 2.29, 2.38 | 2.27, 2.37, 2.45 | 2.19, 2.54, 2.08 |
| Store of 16 | 4.48, 4.61, 4.48 | 5.34, 5.02, 5.22 | **5.76, 5.70, 5.95** | 4.48, 4.80, 4.45 |
| Store of 80 | 14.6, 14.2, 14.3 | 14.8, 15.4, 15.6 | 14.5, 16.6, 16.3 | 15.6, 14.8, 16.4 |
| Restore of 1 | 0.84, 0.94, 0.89 | 0.81, 0.82, 0.82 | 0.81, 0.80, 0.74 | 0.83, 0.80, 0.68 |
| Restore of 4 | 1.95, 2.03, 2.05 | 1.84, 1.78, 1.83 | 1.62, 1.66, 1.70 | 1.76, 1.95, 1.78 |
| Restore of 16 | 3.28, 3.39, 3.28 | 3.46, 3.31, 3.41 | 2.67, 3.12, 3.15 | 3.09, 3.04, 2.77 |
| Restore of 80 | 8.06, 8.10, 8.45 | 8.38, 8.64, 8.38 | 7.74, 9.02, 7.52 | 7.20, 7.23, 7.36 |
| Writes, GB/s | | 36.7, 32.7, 33.3 | 34.8, 34.4, 36.7 | **24.8, 23.4, 24.9** |
| CPU s per GB written, node | | 0.41, 0.46, 0.46 | 0.40, 0.41, 0.39 | 0.63, 0.66, 0.63 |
| The same, client | | 0.43, 0.49, 0.48 | 0.47, 0.48, 0.45 | 0.57, 0.58, 0.56 |
| Reads, GB/s | | 48.8, 47.9, 46.3 | 50.5, 47.7, 50.6 | 49.4, 50.3, 49.9 |
| CPU s per GB read, node | | 0.15, 0.16, 0.16 | 0.17, 0.18, 0.17 | 0.17, 0.17, 0.17 |
| The same, client | | 0.47, 0.49, 0.50 | 0.44, 0.45, 0.44 | 0.44, 0.43, 0.44 |

`micro` has no host cache, so that was timed with `replay --workload tellwick --clients 4 --prompts 8 --rate 3000 --unique-fraction 0 --seed 5 --duration 5s
--warmup 50% --prefill --verify sampled --buffer-memory 2GiB` on `kvfence up --nodes 4 --memory 1GiB`. With `--host-cache 2GiB`, the cache served all hits.

| First series | `a434820`, cache on | `d20da42`, cache on | `a434820`, off | `d20da42`, off |
|---|---|---|---|---|
| Restore p50, ms | 5.5, 7.1, 7.0 | 5.1, 5.1, 5.7 | 9.0, 9.3, 9.5 | 7.9, 8.0, 7.8 |
| Restore p99, ms | 24, 26, 20 | 19, 15, 16 | 17, 17, 17 | 15, 17, 18 |
| Client CPU s per GB | 0.37, 0.46, 0.47 | 0.34, 0.35, 0.34 | 0.38, 0.40, 0.41 | 0.32, 0.32, 0.32 |

### Stores of a few runs

With several connections to a node, each block of 2 MiB is a reserve of its own. A node takes the placement hash from `keys[0]` and splits a run at
a parent that it does not hold, so each reserve waited for the previous reply. Seven round trips of 0.16 ms account for the difference at 16 blocks.

| Option | Result |
|---|---|
| Reserve the blocks behind a new block with one key each, as 0.2.0 did (the prototype) | The latency returns, but the placement hash is wrong. Its writes were also 30% slower. That was not explained; it always ran second. |
| Send ordinary reserves without waiting | Not built: one that overtakes its parent's is answered as a split. |
| `ReserveUnsplit`: the same keys as a reserve, and the node accepts all | Chosen. The hash still comes from `keys[0]`. A 0.2.0 node closes the connection on it, so nodes must be upgraded first. |

A client with one connection to each node never sends it. If it overtakes its parent's reserve, the parent has no first child, and a later chain that
diverges there stays on the node, as in 0.2.0. Both right-hand columns below are one build with a switch.

| Second series | `a434820` | Waiting for each reply | `ReserveUnsplit` |
|---|---|---|---|
| Store of 1 | 1.59, 1.50, 1.70 | 1.41, 1.47, 1.52 | 1.35, 1.39, 1.41 |
| Store of 4 | 2.50, 2.29, 2.58 | 2.51, 2.67, 2.78 | 2.19, 2.27, 2.40 |
| Store of 16 | 5.44, 5.06, 5.54 | 6.08, 6.24, 6.43 | 4.99, 4.93, 5.06 |
| Store of 80 | 16.2, 15.0, 16.8 | 15.4, 15.4, 14.8 | 15.6, 15.6, 15.2 |
| Restore of 1 | 0.98, 0.95, 0.99 | 1.06, 0.86, 0.91 | 0.79, 0.81, 0.96 |
| Restore of 4 | 1.98, 1.93, 2.06 | 1.80, 1.90, 1.86 | 1.74, 1.90, 1.86 |
| Restore of 16 | 3.52, 3.44, 3.62 | 3.06, 2.99, 3.50 | 3.10, 3.23, 3.23 |
| Restore of 80 | 8.90, 8.06, 9.79 | 8.13, 7.58, 7.94 | 8.16, 8.13, 7.36 |
| Writes, GB/s | 32.2, 30.6, 31.9 | 36.5, 34.7, 31.5 | 35.4, 33.4, 33.0 |
| CPU s per GB written, node | 0.47, 0.48, 0.47 | 0.39, 0.40, 0.42 | 0.40, 0.40, 0.42 |
| The same, client | 0.50, 0.51, 0.50 | 0.46, 0.48, 0.50 | 0.46, 0.47, 0.49 |
| Reads, GB/s | 47.7, 45.9, 46.6 | 53.0, 50.7, 47.9 | 53.1, 48.0, 49.4 |
| CPU s per GB read, node | 0.16, 0.16, 0.17 | 0.16, 0.17, 0.17 | 0.17, 0.18, 0.17 |
| The same, client | 0.49, 0.48, 0.49 | 0.41, 0.43, 0.42 | 0.41, 0.44, 0.44 |

`d1ccfc7` was not in this series. Through the ratios to `a434820`, stores of 4, 16 and 80 blocks take about 0.87, 1.07 and 1.04 times its time.

## On links

`kvfence-bench links --loads 1 --seed SEED --workload NAME --systems NAME --warmup DURATION`, with 48 nodes and divisor 64. Each cell is the **highest load / p99 at
load 1 in ms**. The new build is `d20da42` in the first series, and has `ReserveUnsplit` in the others (`d08b099` in the third). memcached ran on the same
machine as its row, with a warm-up of 10 s on `tellwick`.

| Series | Workload, warm-up | Seed | `a434820` | New | memcached | New over memcached |
|---|---|---|---|---|---|---|
| 1 | `tellwick`, 120 s | 8101 | 6.03 / 25 | 5.99 / 30 | | |
| 3 | `tellwick`, 300 s | 8101 | 6.45 / 25 | 6.15 / 26 | 1.86 / 35 | 3.31 |
| 3 | | 8102 | 6.46 / 25 | 6.03 / 27 | 1.97 / 34 | 3.06 |
| 3 | | 8103 | 5.96 / 25 | 5.95 † / 28 | 2.09 / 34 | 2.85 |
| 2 | `tellwick` without host caches, 10 s | 8101 | 1.41 / 41 | **1.16 / 123** | | |
| 3 | | 8101 | | **1.16 / 122** | 1.86 / 35 | 0.62 |
| 3 | | 8102 | | 1.31 / 58 | 1.97 / 34 | 0.66 |
| 3 | | 8103 | | 1.53 / 53 | 2.09 / 34 | 0.73 |
| 2 | `engine-cache`, 300 s | 8101 | 6.39 / 24 | 6.83 / 26 | | |
| 3 | | 8101 | | 6.87 / 25 | 4.81 / 24 | 1.43 |
| 2 | `conversations`, 120 s | 8101 | 2.45 / 38 | 2.26 / 44 | | |
| 3 | | 8102 | 2.47 / 38 | 2.38 / 41 | | |
| 2 | `flash-crowd`, 120 s, `--no-search` | 8101 | - / 26 | - / 27 | | |

† `MACHINE-LIMITED`: the CPUs were 86% busy. In the `tellwick` runs of the third series, a failed step of each build was too, with a full link.
Host caches served 60 to 62% of the new build's hits there, and 34% on `engine-cache`. An idle restore of 80 uncached blocks took 14.3 ms before and 14.2 ms now.

- **`tellwick` holds 0 to 7% less than 0.2.0**, whose median ratio in this series is 3.28. The search resolves 5%.
- **Without host caches, the loss is large.** At load 1 of seed 8101, the busiest link is 88% busy instead of 67%, with the same mean. So the cause is
  placement: [runs no longer avoid each other's nodes](placement.md#placement-from-one-stored-hash). That entry predicted 1.35 / 69, and accepted it.
- **One step above the highest load, conversations lose more hits.** In both seeds, a step with the CPUs 83 to 85% busy and the busiest link under 90% had a hit rate of 0.68
  and 0.61, where 0.2.0 kept 0.84 or more. The next step had recovered. See [below](#conversations-above-the-highest-load).
- One seed says little about a flash crowd, whose p99 depends on where the new prompt's runs fall.

Not measured: a warm-up of 900 s, `memcached-lru`, the other workloads, a round trip of 2 ms, and memcached on loopback. A restore with a host cache still takes two round trips.

## Conversations above the highest load

The first guess was [request shedding](request-shedding.md). That was wrong: the hits are lost to refusals for a predicted wait over 250 ms.
Why they exceed those of 0.2.0 was not isolated, and no code was changed.

```sh
kvfence-bench links --workload conversations --systems kvfence --warmup 120s --seed 8101 --no-search --loads 1,2.6,2.6,2.8
```

`9091d53` had temporary instrumentation, which logged each shed request, each opened breaker and the reason of each restore's first miss.
The runs were on one machine, in the order of the rows. A step has about 4,000 restores. Each cell has the steps at 2.6, 2.6 and 2.8.

| Build | Hit rate | Mean link use | CPU use | Restores cut by `overloaded` | Shed requests | Opened breakers |
|---|---|---|---|---|---|---|
| `9091d53` | 0.83, 0.79, **0.53** | 0.94, 0.92, **0.81** | 0.78, 0.82, 0.83 | 205, 486, 2,023 | 0 | 0, 5, 1 |
| The same, shedding off | 0.85, 0.83, 0.73 | 0.95, 0.95, 0.92 | 0.83, 0.83, 0.88 | 75, 221, 849 | 0 | 0, 1, 5 |
| `a434820` | 0.84, 0.84, 0.82 | 0.95, 0.96, 0.98 | 0.76, 0.77, 0.78 | | | |

Shedding never started, so the first two rows differ only by the variation between runs. Placement is not the cause either: at load 1, the busiest
link is 46% busy instead of 45%, with a mean of 39% in both.

A second run, on another machine, repeated load 2.8 and switched off the scheduler's changes since 0.2.0 in rotation.

| Switched off | Hit rate in each step |
|---|---|
| Nothing | 0.61, 0.39, 0.67 |
| Immediate grants for a backlog under 256 KiB | 0.51, 0.33 |
| Ignoring late delivery reports and the wait for the thread | 0.70, 0.62 |
| The two-host rule and the cap on rate samples | 0.71, 0.81 |
| All of these | 0.80, 0.50 |

- **No switch removes the loss.** Steps with the same switches differ by up to 0.30, so these few steps do not rank them.
- **The links are underused while nodes refuse gets.** Their mean use was 0.97 at a hit rate of 0.80, and 0.67 at 0.33. A link carries about 46 MB/s. In the steps with
  a hit rate of 0.51 or less, the long waits came from link estimates with a median of 22 to 44 MB/s, and from threads measured at 3 to 13 MB/s.
- **That points to a lack of CPU time, but does not prove it.** The CPUs were 81 to 84% busy in all steps, and the virtual CPUs waited for the host's
  for 4% of the time. The new build used more CPU time than 0.2.0 in the first run, and was not profiled. Each cut restore adds work, because its
  store offers the remaining blocks again: `already_present` rose from 21,000 to 179,000 blocks a step.
- **Shedding started in 4 of 12 steps**, and rejected at most 475 reads in one. A step without it fell to 0.51.
- **Breakers opened without a fault, which should not happen.** Each step opened 1 to 64 of the 19,200 for a slow link, and one step opened one for late pings.
  So a busy node's reported rate can be below the clients' baseline, which [the design](circuit-breaker.md#busy-or-slow) excludes.
  `node_suspected` ended at most 27 restores in a step, against 373 to 3,156 for `overloaded`.

A run with separate cores for the nodes, or with a configured link rate, would separate the machine from the estimator. Neither was made.
The cause was found later, and is in [send-window.md](send-window.md).
