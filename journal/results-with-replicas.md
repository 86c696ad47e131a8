# Results with replicas

All runs are `kvfence-bench links --loads 1 --workload NAME --seed SEED` with 48 nodes, **scaled down by 64**, on two otherwise idle virtual machines with 32 AMD EPYC cores.
`tellwick` ran on ff59708d, alternately with ed770e7e, and the other workloads on b590122b. Later changes to redirects and to the client's window are not in these figures.
The warm-up was 120 s, but 30 s on `conversations`, and 10 s on `tellwick` without host caches. Cells list the seeds 7301 to 7303; time ran out before the third of two workloads.

No hit was wrong. **38 calls were late** on `sticky-conversations` with seed 7301, whose search saturated the CPUs; whether they had a core was not recorded. No other run had one.
The logs of ed770e7e had 218, 132 and 104 lines with a panic, which were not read. The others had none.

## Targets

A target applies to the worst seed.

| Over memcached | Ratios | Target | |
|---|---|---|---|
| `tellwick`: highest load | 1.97, 2.93, 3.31 | 3.3 | Missed; ed770e7e has 2.63, 2.98, 3.02 |
| Without host caches: highest load | 1.27, 1.32, 1.31 | 1.1 | Met |
| Its p99 at load 1 | 1.19, 1.46, 1.25 | 1.3 | Missed |
| `sticky-conversations` | 2.90, 3.20, 3.45 | 4 | Missed |
| The same over `memcached-lru` | 0.67, 0.77, 0.79 | 1.1 | Missed |
| `flash-crowd` | 3.88, 2.43 | 2 | Met on two seeds |
| `conversations`: highest load | 0.97, 0.93 | 1.0 | Missed |
| Its p99 at load 1 | 1.40, 1.22 | 1.2 | Missed |

## Where the time goes

Perfectly balanced links without host caches allow a load of 2.55 to 2.75, depending on the seed. The *limit* is that load over the share of the hits that nodes serve.
Latencies are p50/p99 in ms. The last four columns are at the highest load. Nothing is on disk.

| Workload, system | Highest load | Limit | At load 1 | At the highest | Busiest/mean link | CPU use | What ends it |
|---|---|---|---|---|---|---|---|
| `tellwick`, memcached | 1.94, 1.83, 1.90 | 2.7 | 14/37, 16/35, 17/36 | 52/171, 59/211, 30/118 | 1.00/0.77, 0.99/0.69, 0.97/0.71 | 0.27, 0.26, 0.24 | One link |
| kvfence | 3.83, 5.36, 6.28 | 6.5-7.2 | 6/26, 7/27, 7/28 | 16/49, 37/116, 38/116 | 0.67/0.60, 0.83/0.78, 0.90/0.87 | 0.68, 0.86, 0.90 | One failed step (below), CPUs, CPUs |
| ed770e7e | 5.11, 5.46, 5.74 | 6.2-7.2 | 7/27, 7/31, 6/28 | 27/108, 36/250, 32/161 | 0.93/0.80, 0.88/0.80, 0.97/0.82 | 0.82, 0.86, 0.87 | CPUs and one link |
| kvfence without host caches | 2.47, 2.41, 2.49 | 2.7 | 19/44, 20/51, 20/45 | 56/105, 57/133, 54/107 | 1.00/0.95, 1.00/0.92, 1.00/0.93 | 0.72, 0.65, 0.59 | All links |
| `sticky-conversations`, memcached | 2.47, 2.49, 2.45 | 2.7 | 13/31, 13/28, 13/30 | 45/137, 52/176, 73/250 | 0.98/0.93, 0.99/0.95, 0.98/0.94 | 0.34, 0.37, 0.37 | All links |
| `memcached-lru` | 10.69, 10.39, 10.66 | 11-12 | 2/21, 2/22, 2/20 | 28/130, 35/162, 28/106 | 0.96/0.92, 1.00/0.92, 0.99/0.93 | 0.83, 0.83, 0.83 | All links |
| kvfence | 7.16, 7.98, 8.46 | 22-25 | 3/22, 3/23, 3/21 | 13/70, 18/51, 17/45 | 0.47/0.33, 0.54/0.37, 0.55/0.41 | 0.86, 0.91, 0.93 | CPUs |
| `flash-crowd`, memcached | 0.96, 1.26 | 2.6 | 315/1004, 14/43 | 14/45, 19/111 | 0.80/0.38, 0.92/0.48 | 0.12, 0.15 | One link |
| kvfence | 3.72, 3.06 | 12-14 | 3/104, 3/129 | 7/150, 5/161 | 0.35/0.31, 0.28/0.23 | 0.51, 0.34 | Over 1% of the restores end early |
| `conversations`, memcached | 2.34, 2.47 | 2.6 | 13/35, 14/36 | 28/81, 48/169 | 0.91/0.88, 0.99/0.93 | 0.30, 0.34 | All links |
| kvfence | 2.28, 2.30 | 2.7 | 19/49, 19/44 | 97/234, 103/226 | 1.00/0.92, 0.99/0.89 | 0.78, 0.78 | p99, with all links nearly full |

At load 1, every hit rate was 0.86 to 0.88, except 0.85 in memcached's first flash crowd.

## CPU time at equal load

| `tellwick`, `--loads 1,4` | CPU use at load 1 | At load 4 | Seconds that the virtual CPUs waited for the host |
|---|---|---|---|
| ed770e7e | 0.180, 0.179, 0.154 | 0.640, 0.656, 0.573 | 23, 19, 4 |
| ff59708d | 0.173, 0.196, 0.173 | 0.712, 0.759, 0.633 | 65, 99, 6 |

**The newer code takes 10 to 16% more CPU time at load 4,** also in the pair with little waiting. With seed 7301, its step at load 4 failed with a p99 of 365 ms, the CPUs at 0.71 and the busiest link at 0.69.
The search never retries a load, so it ended at 3.83. A stall of the host would explain that step, but this was not isolated.

## What stands in the way

On `tellwick` and `sticky-conversations`, the one machine's CPUs are full before the links. On the latter, kvfence takes 0.11 to 0.12 of the machine for each unit of load and `memcached-lru` 0.08,
although its host caches serve 89% of the hits against 77%. [With 12 nodes](host-cache-stores.md), which have more cores each, kvfence is ahead.

Not measured: `--process-per-host`, `engine-cache`, and the recomputation of a crash on real processes.
