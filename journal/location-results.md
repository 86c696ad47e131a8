# What the new block location and control plane cost

## Question

Protocol 3 replaced [where blocks are stored](block-location.md), the exchange of ages and most of the control plane. These runs compare it with 0.3.0 (78f19f5).

| Target | Result |
|---|---|
| With a maximum age, 240 nodes confirm 99% of 4,000 writes a second | Met: 100% |
| That takes at most 1.3 times the CPU time without one | **Missed:** the nodes take 1.40 to 1.47 times, and the client 3.1 to 3.3 times. In 0.3.0, the nodes took 15 times. |
| 480 nodes that start at once become ready and serve | Met, and so do 1,000 |
| A crash, a join, a leave and a rolling restart recompute at most 10% or 20 GPU seconds more | Met, scaled down |
| No target: a third of the nodes crash at once | **26 to 36% more recomputation** |

Each section ran on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, on a shared host, with Linux 6.18, etcd 3.4.23 and release builds.
The commits alternated, and no run was discarded. Cells list the runs in order. No replay had a wrong hit or a late call.
The scripts are in `tools/measurements/`. They need `etcd-server`, `iproute2` and the Python package, and take the programs from `target/release`.

## Maximum age

```sh
python3 tools/measurements/measure_large_cluster.py writes --nodes 240
python3 tools/measurements/measure_large_cluster.py writes --nodes 240 --node-flag=--default-tenant-max-age=24h
```

One Python client stores 333 new prompts of 12 blocks of 1 KiB each second. The CPU time covers 10 s, after 5 s of the same load. Every run committed all 59,988 blocks.

| Cores | Nodes without | Nodes with | Ratio | Client without | Client with |
|---|---|---|---|---|---|
| 78f19f5 | 1.24, 1.33, 1.31 | 19.35, 19.53, 19.40 | 15.6, 14.7, 14.8 | 0.23, 0.26, 0.24 | 0.37, 0.37, 0.36 |
| e47d01a | 1.12, 1.21, 1.07 | 1.62, 1.53, 1.56 | 1.45, 1.26, 1.46 | 0.21, 0.25, 0.24 | 0.84, 0.81, 0.82 |
| 0dfb3cb, on another machine and without 78f19f5 in between | 1.01, 1.06, 1.06 | 1.41, 1.52, 1.56 | 1.40, 1.43, 1.47 | 0.22, 0.23, 0.24 | 0.70, 0.77, 0.74 |

78f19f5 confirms its writes here only because it has 32 cores. The writer now asks up to 9 candidates of each run for their ages, so a part of the cost has moved to the client.
With blocks of 1 KiB, that is large beside the write itself. Blocks of 2 MiB were not measured. [The inquiry's cost](age-inquiry-cost.md) explains the change between the last two rows.

## A simultaneous start

```sh
python3 tools/measurements/measure_large_cluster.py start --nodes 480    # or 1000
```

All nodes start within a second, on three etcd members whose data is in memory. The time ends when each has been ready with the whole ring, and includes the script's polling of one node after another.
Then 200 clients replay `tellwick` with 9,000 lookups a second and no compute time, and a third of the nodes is killed after 9 s. In every run, each node had one epoch, and all survivors were ready at the end.

| | 480 nodes, 78f19f5 | e47d01a | 49b462b | 1,000 nodes, 78f19f5 | e47d01a |
|---|---|---|---|---|---|
| Seconds until ready | 9.9, 8.8, 8.7 | 11.0, 9.7, 10.7 | 11.5 | 24.2 | 25.6 |
| CPU seconds until then, nodes | 78, 46, 44 | 37, 32, 36 | 32 | 364 | 188 |
| etcd, all members | 32, 34, 32 | 34, 31, 33 | 31 | 120 | 129 |
| Idle cores, nodes | 2.07, 2.25, 2.26 | 1.95, 1.86, 1.74 | 1.89 | 5.20 | 4.67 |
| etcd, all members | 1.45, 1.54, 1.53 | 1.24, 1.05, 1.17 | 1.41 | 2.77 | 3.03 |

| Prefix hit rate; 0.85 to 0.87 before the kill | 0-3 s after it | 3-6 s | 6-9 s | 9-12 s | 15-18 s |
|---|---|---|---|---|---|
| 480 nodes, 78f19f5 | 0.60, 0.59, 0.59 | 0.74, 0.74, 0.73 | 0.83, 0.83, 0.84 | 0.84, 0.84, 0.84 | 0.85, 0.85, 0.85 |
| e47d01a | 0.42, 0.42, 0.42 | 0.50, 0.50, 0.50 | 0.71, 0.70, 0.69 | 0.80, 0.80, 0.80 | 0.84, 0.84, 0.84 |
| 49b462b | 0.42 | 0.50 | 0.69 | 0.80 | 0.84 |
| 1,000 nodes, 78f19f5 | 0.64 | 0.75 | 0.83 | 0.84 | 0.85 |
| e47d01a | 0.34 | 0.32 | 0.60 | 0.80 | 0.83 |

A run has two targets. With a third of the nodes dead, a ninth of the runs cannot be stored until those nodes are removed, and most prompts of 10 runs have such a run.
78f19f5 stored it on any node, where not every reader looked. A third target would leave one run in 27, and add a request to each miss. [It does not pay](third-target.md).

## Recomputation

```sh
sudo python3 tools/measurements/measure_recomputation.py --nodes 24 --divisor 128 --seed 1 --timeline 160s \
    --fault kill@5s --fault join@5s --fault leave@5s --fault rolling-restart@5s:0-5 --fault kill@60s:0-7    # and seeds 2 and 3
```

**This is scaled down** from [the usual method](recomputation.md). The six clusters of a seed ran at the same time, and one run without a fault on 24 nodes is the reference of all five.
The count ends after 155 s instead of 240 s, and after 100 s for the last row. The rolling restart covers 6 of the 24 nodes, at 18 to 20 s each on both commits, and so ends about 40 s before the count.

| GPU seconds | 78f19f5 | 49b462b | Difference |
|---|---|---|---|
| A crash | 277, 226, 235 | 278, 222, 237 | 1, -4, 2 |
| A join | -2, 2, -2 | -6, -3, -3 | -4, -5, -1 |
| A leave | 9, 5, 3 | 9, 3, 5 | 0, -2, 2 |
| A rolling restart of 6 nodes | 21, 19, 31 | 22, 6, 22 | 1, -13, -9 |
| 8 nodes crash | 961, 952, 1,002 | 1,242, 1,298, 1,265 | 281, 346, 263 |
| Its first 10 s | 438, 448, 455 | 656, 733, 665 | 218, 285, 210 |

In their last 20 s, the first four rows still grew by at most 5 GPU seconds, and the crash of 8 nodes by 43 to 60, on both commits.
The busiest second used 55 to 61% of the CPUs, except for 89% in the first run of 49b462b.

## Round trips of a hit

`round_trips.rs` of the simulation counts one round trip for lookups and restores of 1 to 80 small blocks on 12 nodes. On real processes, `measure_link.py 20 --block-count 1`
puts a round trip of 20 ms before one node. These runs alternated on three cores of a busy machine.

| p50 in ms, one block of 2 MiB | 78f19f5 | e9098a9 |
|---|---|---|
| Lookup | 26.6, 20.5, 21.4 | 20.4, 26.2, 21.0 |
| Restore | 28.5, 23.6, 23.9 | 21.9, 27.5, 25.1 |
| Store | 51.2, 42.5, 45.8 | 43.5, 49.4, 45.8 |

## Without faults

```sh
sudo kvfence-bench links --systems kvfence --seed 1 --no-search --loads 1 --warmup 60s --step-duration 8s    # and seeds 2 and 3
kvfence-bench micro --sweep block-count --block-count 1,4,16,80 --case-duration 1s
```

| 48 nodes at the peak load, divisor 64 | 78f19f5 | 49b462b |
|---|---|---|
| Restore p99, ms | 30, 29, 33 | 30, 28, 33 |
| Prefix hit rate | 0.854, 0.853, 0.853 | 0.854, 0.853, 0.853 |
| Use of the CPUs | 0.15, 0.19, 0.16 | 0.16, 0.16, 0.17 |

The highest load was not searched for.

| p50 in ms, blocks of 2 MiB | Restore, 78f19f5 | 49b462b | Store, 78f19f5 | 49b462b |
|---|---|---|---|---|
| 1 block | 0.76, 0.92, 0.78 | 0.77, 0.82, 0.85 | 1.32, 1.67, 1.34 | 1.32, 1.38, 1.43 |
| 4 | 1.60, 1.95, 1.58 | 1.68, 1.76, 1.78 | 2.08, 2.46, 1.97 | 2.13, 2.11, 2.19 |
| 16 | 2.64, 3.22, 2.83 | 2.90, 2.88, 2.93 | 4.35, 4.80, 4.54 | 4.58, 4.51, 4.54 |
| 80 | 6.82, 7.30, 6.62 | 7.49, 7.07, 6.78 | 15.9, 16.3, 16.4 | 17.7, 17.2, 16.3 |

The medians are 0 to 10% higher. Only that of the store of 80 blocks is outside the range of 78f19f5.
A repetition with a later commit on another machine did not confirm that: its medians are from 2% lower to 4% higher.

| p50 in ms | Restore, 78f19f5 | 0dfb3cb | Store, 78f19f5 | 0dfb3cb |
|---|---|---|---|---|
| 1 block | 0.88, 0.84, 0.84 | 0.84, 0.84, 0.82 | 1.44, 1.35, 1.39 | 1.45, 1.42, 1.45 |
| 4 | 1.82, 1.69, 1.90 | 1.79, 1.80, 1.84 | 2.34, 2.27, 2.46 | 2.29, 2.26, 2.48 |
| 16 | 2.96, 3.06, 3.15 | 3.07, 3.20, 3.12 | 4.93, 4.83, 4.93 | 4.83, 4.99, 4.83 |
| 80 | 7.62, 7.49, 8.16 | 7.42, 7.97, 7.46 | 17.8, 18.6, 17.9 | 18.3, 19.2, 17.9 |

## After the window, the link statements and the new quorum

dc442837 repeated the recomputation with seeds 1 to 3 on the same kind of machine, without alternating with 78f19f5. In GPU seconds: a crash 277, 227, 237; a join -3, -2, -2; a leave 7, 6, 3;
a rolling restart 17, 20, 25. In one run, 480 nodes were ready after 11.3 s.
