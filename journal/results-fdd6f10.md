# Results of fdd6f10

All runs are scaled down, on virtual machines with AMD EPYC cores. Each cell has three seeds unless it lists fewer. No hit was wrong. † marks a machine-limited run.

## Open faults

**Goodput collapses under a request overload.** `tools/measurements/measure_shedding.py --clients 800 50000 75000 100000 20000 300000 20000 400000 400000 400000 400000 20000`
ran twice on 32 cores. The capacity was 89,000 and 82,000 blocks a second. At 300,000 the goodput was 0 and 3, and the hit rate stayed at 0 for the next 5 s at 20,000. Two thirds of the misses were
`node_stalled`. 0a0f877 had [94,000 to 104,000](request-shedding.md), on another machine and perhaps with other steps. The cause is not isolated. The next step is to run both commits on one machine.
Between them are e6dd6d3 (the reader's low-water mark), the [changes to the breaker](circuit-breaker.md#breakers-that-opened-for-healthy-nodes) and fdd6f10 (fewer withheld reserves).

**Late calls.** The searches on `sticky-conversations` with 48 nodes had 33, 16 and 0, and reached 90 to 97% CPU use. Whether their processes had a core was not recorded.

## Against memcached

48 nodes on 32 cores, divisor 64, seeds 9201 to 9203: `kvfence-bench links --loads 1 --workload NAME --round-trip TIME`, with a warm-up of 300 s (120 s for the trace and conversations, 600 s for sticky ones, and 10 s without host caches).
In the first four rows, the virtual CPUs waited for the host for 4 to 20% of their time.

| Workload | Round trip, ms | Highest load | Over memcached's | Target | p99 at load 1, ms | memcached's |
|---|---|---|---|---|---|---|
| `tellwick` | 0 | 5.88, 5.23, 5.62† | 2.87, 2.62, 2.64† | 3 | 31, 29, 26 | 35, 31, 32 |
| | 2 | 4.52, 3.67, 4.20 | 2.22, 1.84, 1.97 | 3 | 32, 32, 30 | 34, 33, 34 |
| `engine-cache` | 0 | 6.37, 5.97, 5.19 | 1.30, 1.35, 1.19 | 1.4 | 29, 28, 28 | 23, 22, 22 |
| | 2 | 4.97, 5.20 | 1.02, 1.17 | 1.4 | 33, 30 | 25, 25 |
| `trace` | 0 | 2.60, 2.62, 2.65 | 1.51, 1.48, 1.53 | 1.5 | 36, 36, 36 | 39, 35, 35 |
| `conversations` | 0 | 2.22, 2.32, 2.28 | 0.90, 0.95, 0.95 | 0.95 | 51, 43, 49 | 32, 29, 29 |
| `sticky-conversations` | 0 | 5.40†, 7.27†, 7.67† | 2.27, 3.05, 3.22 | 4 | 22, 22, 22 | 34, 30, 28 |
| `tellwick`, host cache off | 0 | 1.23, 1.21, 1.31 | 0.60, 0.61, 0.62 | | 106, 77, 57 | 34, 30, 35 |

- On the first seed, 46b43f9 held 5.86† on `tellwick` and 6.40 on `engine-cache`. So these ratios are probably below [the earlier ones](speed-after-failover.md) because of the machine.
- At 2 ms, kvfence failed with its busiest link at 61 to 86% and the CPUs at 79 to 84%. That suggests the machine, whose delay line runs in user space, but it was not isolated.
- With 6 nodes, which fit 8 cores, `sticky-conversations` held 4.6, 4.9 and 4.4 times memcached's load. 46b43f9 held 4.4, 4.3 and 3.9.
- With a node on each of 13 hosts (`--colocate --nodes 6 --node-memory 8GiB --host-cache 8GiB`), one run held 34.7 times the peak, and memcached 14.8.

12 nodes on 8 cores with `--process-per-host`, seeds 9101 to 9103. A host cache holds four times the share of the prompts that it holds with 48 nodes. Latencies are at load 1.

| Workload | Round trip, ms | p50 over memcached's | p99 over memcached's | Highest load over memcached's | Over `memcached-lru`'s |
|---|---|---|---|---|---|
| `conversations` | 0 | 1.36, 1.42, 1.31 | 1.77, 1.68, 1.49 | 0.98, 1.02, 0.97 | 0.79, 0.88, 0.89 |
| `conversations` | 2 | 1.35, 1.38, 1.33 | 1.68, 1.74, 1.52 | 1.14, 1.03, 1.03 | 0.83, 0.89, 0.94 |
| `empty-caches` | 0 | 1.16, 1.12, 0.85 | 1.36, 1.30, 1.14 | 1.18, 1.32, 1.60 | 0.93, 1.03, 1.15 |
| `empty-caches` | 2 | 1.21, 1.16, 0.89 | 1.29, 1.19, 1.32 | 1.12, 1.37, 1.14 | 0.88, 1.07, 0.86 |
| `engine-cache` | 0 | 1.59, 1.23, 1.64 | 1.10, 1.32, 1.37 | 1.48, 1.70, 1.53 | 1.09, 1.32, 1.15 |
| `engine-cache` | 2 | 2.26, 1.79, 2.07 | 1.09, 1.29, 1.37 | 1.53, 1.38, 1.49† | 1.19, 1.02, 1.14† |
| `flash-crowd` | 0 | 0.19, 0.19, 0.22 | 1.69, 0.78, 0.86 | 1.96, 2.57, 4.36 | 0.57, 0.79, 0.99 |
| `flash-crowd` | 2 | 0.32, 0.34, 0.36 | 1.29, 0.57, 0.95 | 3.14, 2.93, 4.74 | 0.83, 0.95, 1.15 |
| `shared-12` | 0 | 0.19, 0.21, 0.25 | 0.55, 0.66, 0.85 | 6.41†, 5.19†, 5.69† | 1.23†, 1.30†, 1.07† |
| `shared-12` | 2 | 0.39, 0.43, 0.35 | 0.60, 0.63, 0.89 | 5.65, 4.75†, 5.33 | 1.03, 1.17†, 1.00 |
| `shifting-popularity` | 0 | 0.49, 0.38, 0.22 | 1.25, 0.70, 1.04 | 2.12, 2.17, 2.44 | 0.89, 0.85, 1.14 |
| `shifting-popularity` | 2 | 0.51, 0.50, 0.42 | 1.21, 0.69, 1.02 | 2.34, 2.19, 2.67 | 0.98, 0.93, 1.30 |
| `sticky-conversations` | 0 | 0.30, 0.31, 0.28 | 0.61, 0.67, 0.49 | 2.93†, 3.36, 3.34 | 0.74†, 0.79, 0.75 |
| `sticky-conversations` | 2 | 0.48, 0.47, 0.41 | 0.68, 0.74, 0.50 | 2.37†, 3.40†, 2.69 | 0.60†, 0.77†, 0.61 |
| `sticky-engine-cache` | 0 | 0.38, 1.40, 0.91 | 0.77, 1.03, 1.02 | 1.57, 1.08, 1.03† | 1.10, 1.09, 1.02† |
| `sticky-engine-cache` | 2 | 1.89, 1.91, 1.93 | 1.27, 1.11, 1.09 | 0.71, 0.84, 0.65 | 0.70, 0.82, 0.70 |
| `system-prompts` | 0 | 0.22, 0.25, 0.21 | 0.70, 0.91, 0.63 | 5.29†, 5.07†, 7.44† | 1.16†, 1.19†, 1.03† |
| `system-prompts` | 2 | 0.40, 0.48, 0.37 | 0.85, 0.60, 0.71 | 4.35†, 3.88, 5.87 | 0.97†, 0.95, 0.82 |
| `tellwick` | 0 | 0.29, 0.23, 0.20 | 0.79, 0.74, 0.86 | 3.89†, 4.05†, 4.60 | 1.28†, 1.31†, 1.28 |
| `tellwick`, host cache off | 0 | 1.41, 1.37, 1.46 | 1.85, 1.82, 2.17 | 0.94, 0.96, 0.86 | 0.31, 0.31, 0.24 |
| `tellwick` | 2 | 0.45, 0.42, 0.38 | 0.75, 0.78, 0.86 | 3.13, 3.86†, 3.90† | 1.03, 1.24†, 1.09† |
| `tellwick`, host cache off | 2 | 1.44, 1.34, 1.46 | 1.72, 1.57, 2.03 | 0.94, 0.96, 0.83 | 0.31, 0.31, 0.23 |
| `trace` | 0 | 1.71, 1.79, 1.53 | 1.16, 1.33, 2.20 | 0.91, 0.91, 0.98 | 0.90, 0.91, 0.96 |
| `trace` | 2 | 1.87, 2.12, 1.95 | 0.99, 1.10, 1.32 | 0.91, 0.91, 0.83 | 0.90, 0.87, 0.82 |
| `tree` | 0 | 0.24, 0.25, 0.23 | 0.52, 0.55, 0.56 | 5.59†, 6.53†, 6.33† | 0.93†, 1.08†, 0.85† |
| `tree` | 2 | 0.38, 0.48, 0.42 | 0.54, 0.56, 0.57 | 4.13, 5.70†, 6.23 | 0.68, 0.94†, 0.91 |
| `zipf-0.6` | 0 | 0.73, 0.51, 0.69 | 1.02, 0.93, 1.26 | 1.71, 1.88, 2.03 | 1.16, 1.31, 1.25 |
| `zipf-0.6` | 2 | 0.72, 0.61, 0.79 | 0.97, 0.94, 1.22 | 1.77, 1.85, 2.01 | 1.20, 1.29, 1.23 |

On separate machines (8 nodes, 16 hosts, limited links, a round trip of about 2 ms, `replay`), each p99 depends on 15 to 19 requests:

| Workload | p50 over memcached's | p99 over memcached's |
|---|---|---|
| `tellwick` | 0.38-0.41 | 0.75-0.91 |
| The same, host cache off | 1.28-1.38 | 1.61-2.26 |
| `conversations` | 1.10-1.15 | 1.08-1.32 |

Not measured: `private-caches`, the fewest nodes for twice the peak, and a smaller divisor. Not tried: caching a host's own stores. On conversations, the LRU caches served 14% of the hits and ours 4%.

## Faults and planned changes

24 full nodes on 8 cores, seeds 1 to 3, by the method of [recomputation.md](recomputation.md). No call was late.

| Event | Recomputation, GPU s | On `conversations` | p99 over the undisturbed | On `conversations` |
|---|---|---|---|---|
| Crash | 249, 234, 228 | | 1.00, 1.02, 1.03 | |
| Pause of 20 s | 240, 225, 228 | 220, 187, 218 | 1.02, 1.18, 0.98 | 1.04, 1.12, **1.68** |
| Cutoff of 20 s | 242, 229, 228 | | 1.03, 1.12, 1.03 | |
| A twentieth of the rate | 273, 241, 223 | | 1.13, 1.14, 1.20 | |
| 100 ms of delay | 266, 242, 221 | | 1.05, 1.05, 1.07 | |
| 5% loss | 308, 274, 242 | | 0.99, 1.01, 1.04 | |
| 1% loss | 312, 262, 240 | | 1.06, 1.01, 1.06 | |
| A quarter of the rate | 14, 17, 16 | | 2.25, 2.67, 2.94 | |
| Join | 0, -5, -4 | 0, -1, -5 | 1.11, 1.20, 1.24 | 1.26, 1.18, 0.97 |
| Leave | 2, 3, 7 | 2, 0, 0 | 1.01, 1.42, 1.10 | 1.50, 1.19, 1.11 |
| Rolling restart, at most 21 s a node | 103, 77, 77 | 16, 14, 21 | 1.20, 1.35, 1.36 | 1.52, 1.43, 1.14 |
| 24 to 27 nodes and back | The worst 5 s lost 0.001 of the hit rate | 0.000 | 1.44, 1.28, 1.43 | 1.13, 1.38, 1.58 |

The longest restore with a lost node took 258 ms, and **307 ms** on conversations. With three nodes cut off, the worst 2 s from 5 s on had a hit rate of 0.74 to 0.76, and **0.67, 0.68** and 0.74 on
conversations. Their return lost at most 0.015. All writes succeeded during planned changes.

48 nodes, divisor 256, `tellwick`:

| Event | Cores | Recomputation, GPU s | p99 |
|---|---|---|---|
| Rolling restart, 20 s a node | 10, 10, 12 | 488, 501, 415 | 58, 57 and 47 ms, against 29 to 32 before it. In its first 10 s, one seed had **3.2** times the undisturbed. |
| Join | 8 | -3, 8, 3 | **6.3, 6.9, 4.0** times the undisturbed |
| Leave | 8 | 0, 14, 15 | **2.8, 3.4**, 1.6 times |
| Join, and the leave of that node | 15 | | 29 to 32 ms, against 28 to 30 before |
| Six nodes cut off | 15 | The worst 2 s had a hit rate of 0.77 | |

Each ring change makes 400 clients work at once, so these p99 values follow the number of cores. The three restarts shared one machine, and single restores took up to 942 ms.
46b43f9 had 606 ms and a p99 of 115 ms on 8 cores, and 3dff431 had 297 ms, 36 ms and 171 GPU seconds on 32. The commits were not compared on equal cores.
