# The cliff at the highest load

## Problem

5% above its highest load on `tellwick`, with full CPUs, release 0.4.0 had a hit rate of 0.73 to 0.80, and 36 to 59% of its writes succeeded. One run at twice the capacity collapsed to 0.03.
The targets were hits a second within 3% of their peak up to twice that load, also after a sudden step, and 95% of the writes at 1.1 times. **The main cause is fixed, and both targets are still missed.**

## Method

`links --nodes 12 --systems kvfence --no-search --step-duration 3s`, scaled down, with 100 client processes on 6 virtual cores, and without link-time optimization. Variants were switches that a running cluster reread, so they
alternated step by step. Other jobs kept the machine's load average between 100 and 300, and the capacity varied between the loads 4 and 6.5. Single steps of one variant differ by up to a factor of two, so counts of events decided more than rates.

## Causes

The load shedder's limits were the first suspect. But the nodes took only 17 to 21% of the CPU time. In the overload the *clients* used 4.3 cores instead of 3.1, for fewer hits and almost no writes.

| Each second | Load 4.5, which passes | Load 7 | Load 10, collapsed |
|---|---|---|---|
| Hits | 29,000 | 22,700 | 1,200 |
| Probes and gets | 4,900 | 4,900 | 1,100 |
| Progress exchanges | Under 50 | 10,300 | 10,600 |
| Ticks of waiting connections | 6,600 | 13,700 | 25,600 |
| Pings | 75 | 810 | 1,030 |

All three kinds of extra work grow with the time that calls wait, and make them wait longer.

1. **Progress exchanges.** A lack of CPU time lowers a client's measured rate, so each call counted as a [long transfer](shared-link.md). The client then woke twice and read and wrote a file every 2 ms, which took 19% of all CPU time in a profile.
   Shards need equal progress only at their deadline, so the interval is now a 32nd of the remaining time, and at least 2 ms.
2. **Pings.** A reply was late at 40 ms above the other nodes' median. If the client lacks CPU time, its replies wait for 0 to 500 ms, so half were late and each cost a ping. That is unchanged: [a fix](#a-threshold-that-grows-with-the-queue-delay) had another cost.
3. **Ticks** are now shared by the connections of a thread. That was a separate change, and only some of the failed options below were measured with it.

## Results

Thousands of hits a second, and the writes that succeed, in alternating steps with seed 9204. Nodes and clients share the cores. No hit was wrong.

| Load | Exchanges every 2 ms | Now |
|---|---|---|
| 5 | 21.4 (0.09) | 26.2 (0.22) |
| 5.5 | 23.0 (0.10), 31.0 (0.36) | 34.0 (0.88), 33.2 (1.00) |
| 7 | 29.9 (0.11), 26.0 (0.06) | 40.4 (0.36), 31.3 (0.10) |
| 11 | 28.8, 25.7 (under 0.01) | 35.1, 38.3 (at most 0.02) |

While the machine was slower, steps at the loads 10 to 12 had 1 to 25 thousand before, and 21 to 34 after. One burst of 2 s to load 11 in three still fell to 5 thousand, and two in three before.

In the simulation, where each node has a core and clients take no CPU time, hits a second keep rising: 6,800 at the capacity, 9,300 at 1.8 times and 11,700 at 2.7 times.
`step_to_twice_the_capacity_keeps_the_hits_and_adds_little_work_to_each_call` checks that, and counts the exchanges.

**Cost.** A shard sees its peers' progress up to 31 ms late while the deadline is far. In `links --engine-link 10MiB --divisor 4`, the shortest prefix of the shards is 0.94 to 0.99 of what the link carried in two runs, against 0.96 to 0.98 in one before.

## What did not work

Each row is on top of the longer interval.

| Option | Result |
|---|---|
| A rejected reserve makes no reads serial | 24 against 27 thousand hits a second in six steps to twice the load. Two of the six recovered late, against one. |
| Parallel calls after a rejection | In the simulation, half of the hits at 2.7 times the capacity. Serial calls cost a client only about 15% more CPU time. |
| A number of parallel runs that each rejection halves, and that 16 replies raise by one | 5 to 18% more hits just above the capacity on shared cores, but 6 to 23% fewer with the nodes on one core |
| Limits of 50 ms for reads and 30 ms for writes, instead of 20 and 5 | 2% more hits just above the capacity, and 40% fewer at twice that |
| Limits of 60 ms, and no withheld reserves | In the simulation, 0.91 of the writes instead of 0.82 at 1.1 times the capacity, but 7% fewer hits and twice the latency at twice that |
| No verdict on late replies for a second after any rejection | 4% more hits. Not kept, because clients would never avoid a single node that lacks CPU time. |
| No client window | Half of the hits when the clients' CPUs are full |

### A threshold that grows with the queue delay

The commit "Judge a reply's lateness against the other nodes' queue delay" also required a late reply to exceed the median by three times that delay. It took the pings of clients with full CPUs from about 2,100 a second to 250,
and added 5% to their hits, which is within the noise. But `overload_ends_prefixes_early_and_the_cluster_recovers` then had a p99 of 380 ms against its limit of 333, so the change was undone. Why was not examined.

These runs, with seeds 9201 to 9203, have that change and the longer interval. They are the only ones in which just the nodes or just the clients lack CPU time, and neither change helps much there.

| Full CPUs | Load | Before | Both changes | Writes that succeed: before; after |
|---|---|---|---|---|
| Nodes and clients share 6 cores | 5 | 32.7, 21.6 | 34.6, 33.3 | 1.00, 0.09; 1.00, 1.00 |
| | 5.5 | 20.4 | 29.9 | 0.03; **0.34** |
| | 6 | 26.1, 19.9 | 25.9, 30.7 | 0.12, 0.06; 0.15, 0.22 |
| | 7 | 21.9, 20.5 | 32.3, 27.7 | 0.02, 0.03; 0.11, 0.13 |
| | 11 | **3.7, 7.4** | 32.4, 26.8 | At most 0.01 |
| Clients on 3 cores; the nodes have 3 others and idle time | 5 | 22.2, 27.7 | 23.1, 26.2 | 0.42, 0.63; 0.51, 0.70 |
| | 7 | 25.0, 25.1 | 28.3, 26.0 | 0.22 to 0.24 |
| | 10 | 21.3, 22.5 | 20.8, 25.1 | 0.13 to 0.16 |
| All nodes on 1 core; the clients have 5 others, idle time and no host caches | 2 | 9.7 | 12.5 | 0.48; 1.00 |
| | 2.5 | 11.1, 11.0 | 11.1, 11.9 | 0.82, 0.98; 0.49, 0.99 |
| | 3 | 10.3, 10.7 | 9.3, 9.6 | 0.06, 0.61; 0.35, 0.42 |
| | 5 | 11.5, 11.6 | 10.3, 13.0 | 0.06, 0.28; 0.03, 0.05 |

## What stands in the way

- **Hits on shared cores are still up to 25% below their peak in some steps.** The load generator and the keys take 22% of the CPU time at twice the capacity, against 11% at the peak. The clients' I/O threads take 45 to 49% instead of 34%, without a function that stands out.
  In the first second of a step to twice the load, hits fall to 21 to 29 thousand from about 29.
- **Writes.** A node sheds them first, by design, and each cut restore is followed by a store of the rest of its prompt, which counts as failed although the nodes have those blocks. A request has 11 new blocks and a cut one about 50,
  so 95% allows only about 1 cut restore in 80. `nearly_all_writes_succeed_at_a_tenth_above_the_capacity` is the expected failure.
- **Nothing sheds calls when only the clients lack CPU time.** Their calls then run to the deadline, and some are late.
- **Nodes that share a core** deliver up to 26% less than their peak at 1.5 times that load, and half of the restores run to the deadline. The cause was not isolated.

## On 32 idle cores

Release 0.4.0 (b35266e9) and 000e5cb8 ran alternately, three times each, **scaled down by 64**. Both had the release's load generator. Each cell has the three seeds.

```sh
kvfence-bench links --systems kvfence --no-search --workload tellwick --warmup 60s --loads 1,5.5,6.3,7,9,12,2 --seed 73411    # to 73413
```

| Load | Commit | Hit rate | Thousand hits/s | Writes that succeed | p50 in ms | p99 in ms | CPU share | Busiest link |
|---|---|---|---|---|---|---|---|---|
| 1 | b35266e9 | 0.847, 0.844, 0.850 | 24.7, 25.1, 25.4 | 1.000, 1.000, 1.000 | 7, 7, 7 | 27, 28, 28 | 0.20, 0.18, 0.19 | 0.24, 0.23, 0.23 |
| 1 | 000e5cb8 | 0.847, 0.844, 0.850 | 24.7, 25.1, 25.4 | 1.000, 1.000, 1.000 | 7, 7, 7 | 26, 30, 27 | 0.20, 0.20, 0.19 | 0.24, 0.23, 0.22 |
| 5.5 | b35266e9 | 0.642, 0.738, 0.716 | 103.9, 118.0, 115.1 | 0.240, 0.439, 0.341 | 186, 196, 193 | 635, 520, 565 | 0.95, 0.96, 0.95 | 0.87, 0.90, 0.91 |
| 5.5 | 000e5cb8 | 0.721, 0.774, 0.693 | 116.6, 123.9, 111.4 | 0.333, 0.541, 0.338 | 242, 181, 202 | 639, 528, 676 | 0.95, 0.96, 0.96 | 0.93, 0.91, 0.90 |
| 6.3 | b35266e9 | 0.596, 0.582, 0.608 | 111.5, 111.6, 115.1 | 0.140, 0.135, 0.155 | 178, 214, 218 | 668, 602, 643 | 0.96, 0.97, 0.96 | 0.87, 0.84, 0.89 |
| 6.3 | 000e5cb8 | 0.686, 0.672, 0.668 | 128.4, 128.9, 126.4 | 0.232, 0.228, 0.241 | 223, 256, 244 | 795, 709, 774 | 0.95, 0.96, 0.97 | 0.93, 0.93, 0.95 |
| 7 | b35266e9 | 0.534, 0.539, 0.437 | 110.8, 113.2, 91.8 | 0.095, 0.119, 0.114 | 232, 222, 216 | 721, 725, 815 | 0.96, 0.97, 0.96 | 0.86, 0.87, 0.82 |
| 7 | 000e5cb8 | 0.627, 0.550, 0.596 | 130.1, 115.5, 125.2 | 0.185, 0.143, 0.177 | 252, 252, 261 | 872, 934, 827 | 0.96, 0.96, 0.96 | 0.94, 0.87, 0.92 |
| 9 | b35266e9 | 0.393, 0.401, 0.431 | 105.7, 108.1, 115.8 | 0.038, 0.038, 0.044 | 178, 184, 186 | 696, 676, 696 | 0.97, 0.97, 0.97 | 0.86, 0.85, 0.86 |
| 9 | 000e5cb8 | 0.485, 0.476, 0.511 | 130.6, 128.3, 137.1 | 0.061, 0.058, 0.065 | 229, 221, 232 | 791, 803, 762 | 0.96, 0.96, 0.97 | 0.95, 0.94, 0.94 |
| 12 | b35266e9 | 0.263, 0.309, 0.256 | 93.5, 110.2, 93.2 | 0.013, 0.014, 0.010 | 120, 158, 120 | 594, 664, 598 | 0.97, 0.98, 0.97 | 0.82, 0.90, 0.79 |
| 12 | 000e5cb8 | 0.343, 0.360, 0.337 | 122.0, 128.5, 122.4 | 0.019, 0.017, 0.014 | 171, 169, 154 | 807, 655, 717 | 0.96, 0.96, 0.97 | 0.90, 0.93, 0.92 |
| 2 | b35266e9 | 0.864, 0.868, 0.865 | 52.0, 51.7, 54.2 | 1.000, 1.000, 1.000 | 8, 8, 8 | 32, 32, 33 | 0.32, 0.30, 0.31 | 0.38, 0.36, 0.41 |
| 2 | 000e5cb8 | 0.863, 0.868, 0.864 | 51.9, 51.7, 54.2 | 1.000, 1.000, 1.000 | 8, 8, 8 | 31, 30, 32 | 0.33, 0.30, 0.32 | 0.35, 0.35, 0.40 |

No hit was wrong, and no call was late. From load 6.3 on, the median hits a second are 13 to 31% higher than the release's, and within 7% of their peak up to load 12. The p99 of an overload is higher in 14 of 15 pairs.

**The targets are missed:** 3% for the hits, and 95% of the writes. Load 5.5 already fails on this machine with both commits, so these steps do not show where the highest load is.
The last step is no unaided recovery, because `links` runs light traffic after each failing step.

### With a rising load

The same commits on another such machine, with the seeds 73431 to 73433. No hit was wrong, and no call was late.

```sh
kvfence-bench links --systems kvfence --no-search --warmup 60s --json --workload tellwick --seed SEED --loads 4,5,5.5,5.9,6.3,6.7,7.2,9,12
kvfence-bench links --systems kvfence --no-search --warmup 60s --json --workload tellwick --seed SEED --loads 1,5.5
```

| Load | Commit | Hit rate | Thousand hits/s | Writes that succeed | p50 in ms | p99 in ms | CPU share | Busiest link |
|---|---|---|---|---|---|---|---|---|
| 4 | b35266e9 | 0.855, 0.852, 0.854 | 103.2, 105.2, 102.4 | 1.000, 1.000, 1.000 | 21, 21, 22 | 58, 60, 62 | 0.81, 0.77, 0.79 | 0.81, 0.84, 0.83 |
| 4 | 000e5cb8 | 0.856, 0.852, 0.854 | 103.2, 105.2, 102.5 | 1.000, 1.000, 1.000 | 20, 22, 22 | 55, 59, 62 | 0.75, 0.75, 0.75 | 0.81, 0.84, 0.83 |
| 5 | b35266e9 | 0.859, 0.856, 0.860 | 126.5, 129.9, 128.2 | 1.000, 1.000, 1.000 | 31, 26, 28 | 92, 72, 75 | 0.87, 0.87, 0.87 | 0.93, 0.91, 0.92 |
| 5 | 000e5cb8 | 0.859, 0.856, 0.860 | 126.4, 129.9, 128.2 | 1.000, 1.000, 1.000 | 27, 26, 28 | 79, 70, 76 | 0.85, 0.85, 0.85 | 0.91, 0.92, 0.92 |
| 5.5 | b35266e9 | 0.780, 0.862, 0.862 | 128.7, 142.2, 143.7 | 0.544, 1.000, 1.000 | 150, 31, 67 | 477, 84, 208 | 0.95, 0.89, 0.95 | 0.95, 0.93, 0.97 |
| 5.5 | 000e5cb8 | 0.862, 0.862, 0.862 | 142.3, 142.2, 143.8 | 1.000, 1.000, 1.000 | 45, 31, 41 | 139, 85, 108 | 0.92, 0.89, 0.92 | 0.97, 0.93, 0.98 |
| 5.9 | b35266e9 | 0.795, 0.865, 0.757 | 140.8, 153.0, 133.8 | 0.585, 1.000, 0.443 | 134, 39, 165 | 401, 111, 553 | 0.94, 0.92, 0.97 | 0.93, 0.95, 0.93 |
| 5.9 | 000e5cb8 | 0.854, 0.865, 0.843 | 151.3, 153.0, 149.0 | 0.889, 1.000, 0.899 | 92, 46, 95 | 397, 129, 440 | 0.96, 0.93, 0.96 | 0.97, 0.95, 0.97 |
| 6.3 | b35266e9 | 0.639, 0.792, 0.702 | 120.7, 148.0, 131.9 | 0.235, 0.592, 0.305 | 208, 135, 191 | 639, 528, 586 | 0.96, 0.97, 0.97 | 0.91, 0.96, 0.90 |
| 6.3 | 000e5cb8 | 0.767, 0.809, 0.799 | 144.8, 151.3, 150.0 | 0.515, 0.607, 0.591 | 205, 175, 205 | 606, 469, 561 | 0.97, 0.97, 0.97 | 0.97, 0.95, 0.95 |
| 6.7 | b35266e9 | 0.666, 0.765, 0.634 | 134.3, 152.5, 127.7 | 0.201, 0.498, 0.168 | 207, 167, 233 | 598, 514, 643 | 0.96, 0.97, 0.97 | 0.91, 0.94, 0.92 |
| 6.7 | 000e5cb8 | 0.729, 0.792, 0.750 | 145.3, 157.7, 151.1 | 0.405, 0.563, 0.512 | 266, 163, 285 | 729, 590, 856 | 0.97, 0.97, 0.98 | 0.92, 0.96, 0.97 |
| 7.2 | b35266e9 | 0.541, 0.604, 0.623 | 119.6, 129.1, 135.8 | 0.125, 0.192, 0.160 | 223, 270, 238 | 700, 844, 700 | 0.96, 0.98, 0.97 | 0.89, 0.90, 0.92 |
| 7.2 | 000e5cb8 | 0.665, 0.708, 0.698 | 146.2, 151.6, 152.1 | 0.249, 0.392, 0.302 | 272, 258, 315 | 831, 721, 918 | 0.97, 0.97, 0.98 | 0.93, 0.94, 0.95 |
| 9 | b35266e9 | 0.460, 0.475, 0.504 | 122.5, 127.1, 135.7 | 0.046, 0.075, 0.054 | 201, 218, 227 | 717, 774, 717 | 0.97, 0.97, 0.98 | 0.94, 0.94, 0.91 |
| 9 | 000e5cb8 | 0.540, 0.587, 0.578 | 145.0, 157.3, 155.5 | 0.087, 0.118, 0.113 | 250, 301, 297 | 827, 958, 1004 | 0.97, 0.97, 0.98 | 0.96, 0.97, 0.99 |
| 12 | b35266e9 | 0.319, 0.336, 0.294 | 114.6, 121.8, 106.7 | 0.019, 0.018, 0.017 | 159, 164, 160 | 705, 709, 696 | 0.97, 0.98, 0.98 | 0.92, 0.91, 0.90 |
| 12 | 000e5cb8 | 0.391, 0.400, 0.421 | 140.0, 144.6, 152.9 | 0.025, 0.041, 0.029 | 199, 238, 216 | 856, 991, 786 | 0.98, 0.98, 0.98 | 0.95, 0.96, 0.97 |

- The highest passing step is 5, 5.9 and 5.5 for the release, and 5.5, 5.9 and 5.5 for 000e5cb8. That shows no gain in capacity.
- At load 12, hits a second are 19, 20 and 26% below the run's peak for the release, and 7, 8 and 2% for 000e5cb8. The target of 3% is missed in two runs of three.
- In its first failing step, 000e5cb8 accepts 0.89, 0.61 and 0.90 of the writes, 7% above its last passing step. The target of 0.95 at 1.1 times is missed.
- From load 9, 000e5cb8's p50 and p99 are higher in every pair.

The second command goes to 5.5 directly after load 1. **It fails in all six runs**, although the rising load passes 5.5 in five of six with the same machine and seeds.
The cause is not isolated. The sudden step also follows less traffic: its host caches serve 0.53 to 0.56 of the hits, against 0.56 to 0.59.

| Load | Commit | Hit rate | Thousand hits/s | Writes that succeed | p50 in ms | p99 in ms | CPU share | Busiest link |
|---|---|---|---|---|---|---|---|---|
| 1 | b35266e9 | 0.856, 0.849, 0.849 | 24.6, 25.7, 25.2 | 1.000, 1.000, 1.000 | 6, 6, 6 | 30, 29, 27 | 0.17, 0.17, 0.17 | 0.24, 0.21, 0.21 |
| 1 | 000e5cb8 | 0.856, 0.849, 0.849 | 24.6, 25.7, 25.2 | 1.000, 1.000, 1.000 | 6, 6, 6 | 30, 29, 25 | 0.17, 0.17, 0.17 | 0.23, 0.22, 0.22 |
| 5.5 | b35266e9 | 0.667, 0.745, 0.725 | 111.4, 125.0, 119.7 | 0.272, 0.446, 0.357 | 204, 195, 208 | 643, 557, 532 | 0.96, 0.97, 0.97 | 0.91, 0.95, 0.93 |
| 5.5 | 000e5cb8 | 0.743, 0.723, 0.740 | 124.1, 121.3, 122.2 | 0.442, 0.393, 0.453 | 268, 247, 203 | 745, 639, 705 | 0.97, 0.97, 0.97 | 0.95, 0.93, 0.97 |
