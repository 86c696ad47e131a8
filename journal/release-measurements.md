# Measurements for 0.2.0

All runs were on otherwise idle virtual machines with 32 AMD EPYC cores. The headline, fault, overload and loopback figures of
[performance-0.2.0.md](performance-0.2.0.md) are from 10e670c, and the others from 615e2f3. No run was repeated or discarded. The plots
combine the JSON output of several commands, so matplotlib drew them and not `--plot`.

## Targets

| Target | Measured | Met |
|---|---|---|
| `tellwick`: 3 times memcached's highest load | 3.42, 3.11, 2.99 | Yes, without margin |
| 1.25 times memcached with LRU caches | 1.33, 1.34, 1.32 | Yes |
| 3 times with shared prefixes | 4.3 to 8.6; 1 to 11 shared blocks were not measured | Yes |
| 2 times with private caches | 2.31 | Yes |
| 1.3 times with Zipf 0.6, an engine cache and a flash crowd | 1.44, 1.42, 1.32 | Yes |
| 0.95 times with conversations, empty caches and the public trace | 0.99, 0.94, 0.92; one seed, found to 5% | Only the first |
| A host cache read takes 1.5 times a memory copy | 3.9 without AVX-512; not measured with it | No |
| BBR: p50 at most 1.1 times CUBIC's | 17.2 and 16.2 ms | Yes |
| Blocks of 2,000,000 bytes: 1.3 times the node CPU | 0.98 | Yes |
| Small blocks into new memory: 1.5 times the time | 0.7 to 0.9 | Yes |
| Beside a greedy tenant: 2 times the p99 | From 14 to 15 ms | Yes |
| p99 at most 0.65 of memcached's at load 1, and 0.5 at load 1.5 | 0.74 at both | No |
| Slow node: p99 within 1.5 times after 2 s, with 85% of the hit rate | No higher p99, 88-89% | Yes |
| Paused, cut-off or killed node: stalls of 100 ms | 114, 92-102 and 36-54 ms | No |
| A lost node leaves 85% of the usable prefix | 88-92% after 2 s; 82-83% in the first 5 s of the pause | Depends on the node |
| Three times the highest load: p99 333 ms, 90% of the goodput, recovery in 2 s | 313 ms, 147% of the goodput at the highest load, 1 s | Yes |
| An idle restore within 10% of its link time | 1-4%, at divisor 64 | Not measured at full size |
| Loopback: no median over 10% worse than 0.1.0 | Up to 27% | No |

The host's link bounds the p99 ratio: a prompt of 128 uncached blocks needs 22.4 ms on it, which is 0.65 of memcached's p99.

The load ratio was 2.46 at 79e02e4. Three things changed, and were not measured apart: the [code](link-results.md), the warm-up (900 s in
place of 300 s, and 10 s for systems without host caches) and the seeds. memcached held 1.85 to 2.04 here and 2.07 to 2.25 then.
Against its earlier median, the ratio is 2.9.

The other workloads had the seeds 8111 (trace), 8112 (conversations), 8113 (empty caches), 8114 (private caches), 8115 (Zipf 0.6),
8116 (engine cache), 8117 (flash crowd), 8118 (system prompts), 8119 (tree), 8120 and 8121 (12 and 64 shared blocks). Three results are unexplained:

- On the trace, load 1.65 failed only the hit rate. That step followed an overloaded one at 2.73, and 1.60 passed later.
- In the flash crowd, p99 is 156 ms at load 1 and 235 to 272 ms from 1.5 to 4.75, with no link over 51% on average.
- With busy CPUs, the hit rate falls steeply: on `tree`, from 0.87 at load 9.0 to 0.43 at 9.4.

## Host cache reads without AVX-512

The direct copy from shared memory (bdb9ea5) was chosen for its speed. On an EPYC without AVX-512, it takes the path that copies and then hashes
the destination. In alternating runs there, a read of 2 MiB took 470, 519 and 598 µs before that commit, and 966, 911 and 902 µs at f54b75e.

## 0.1.0 and 0.2.0 on links

d1ccfc7 (`--programs`) and 615e2f3 alternately, on `tellwick` with the seeds 8101 to 8103.

| | Warm-up | Highest load | p99 at load 1, ms |
|---|---|---|---|
| 0.1.0, which has no host cache | 10 s | 1.34, 1.32, 1.20 | 71, 49, 61 |
| 0.2.0 | 120 s | 6.30, 6.06, 5.62 | 25, 24, 26 |

## 0.1.0 and 0.2.0 on loopback

d1ccfc7 and 10e670c alternately, with the host cache off and the commands of the docs. Bold medians are over 10% worse; they were not profiled.
This machine reads at 45 GB/s with 0.1.0, where that of [link-results.md](link-results.md#loopback-after-the-redesign) read at 80.

| | 0.1.0 | 0.2.0 | Ratio of the medians |
|---|---|---|---|
| Idle p50, ms | 6.0, 6.2, 6.0 | 6.7, 6.6, 6.2 | 1.10 |
| Idle p99, ms | 7.9, 7.1, 7.4 | 8.2, 8.3, 8.0 | **1.11** |
| Read, GB/s | 45.3, 45.8, 43.3 | 41.3, 40.9, 47.4 | 0.91 |
| Node CPU s per GB read | 0.145, 0.146, 0.152 | 0.179, 0.178, 0.164 | **1.22** |
| Client CPU s per GB read | 0.516, 0.518, 0.532 | 0.562, 0.552, 0.484 | 1.07 |
| Write, GB/s | 33.2, 35.0, 34.2 | 30.3, 33.3, 32.2 | 0.94 |
| Node CPU s per GB written | 0.453, 0.446, 0.454 | 0.502, 0.449, 0.46 | 1.02 |
| Client CPU s per GB written | 0.447, 0.436, 0.442 | 0.521, 0.47, 0.486 | 1.10 |
| Restore of 1 × 2 MiB, ms | 0.76, 0.77, 0.92 | 0.9, 0.8, 0.93 | **1.17** |
| Restore of 4 × 2 MiB, ms | 1.75, 1.63, 1.86 | 1.92, 1.75, 1.91 | 1.09 |
| Restore of 16 × 2 MiB, ms | 3.33, 3.49, 3.25 | 3.31, 3.34, 3.04 | 0.99 |
| Restore of 80 × 2 MiB, ms | 8.32, 8.57, 7.84 | 8.16, 8.57, 8.16 | 0.98 |
| Restore of 512 × 2 MiB, ms | 32.64, 30.46, 30.34 | 34.81, 33.53, 30.46 | **1.10** |
| Restore of 2,048 × 64 KiB, ms | 9.6, 9.34, 9.66 | 10.24, 10.18, 9.66 | 1.06 |
| Restore of 512 × 256 KiB, ms | 8.64, 8.64, 7.93 | 8.57, 8.83, 8.89 | 1.02 |
| Restore of 64 × 2 MiB, ms | 6.37, 5.86, 5.86 | 5.95, 6.53, 6.11 | 1.04 |
| Restore of 16 × 8 MiB, ms | 9.73, 10.62, 11.2 | 8.45, 9.47, 8.06 | 0.80 |
| Restore of 4 × 32 MiB, ms | 22.14, 23.68, 20.35 | 13.18, 14.27, 13.89 | 0.63 |
| Store of 1 × 2 MiB, ms | 1.29, 1.3, 1.48 | 1.45, 1.38, 1.53 | **1.12** |
| Store of 4 × 2 MiB, ms | 2.16, 2.04, 2.24 | 2.35, 2.29, 2.32 | 1.07 |
| Store of 16 × 2 MiB, ms | 4.51, 4.54, 4.61 | 4.89, 5.09, 4.89 | 1.08 |
| Store of 80 × 2 MiB, ms | 13.44, 13.89, 12.54 | 13.63, 15.04, 13.18 | 1.01 |
| Store of 512 × 2 MiB, ms | 81.92, 80.38, 76.29 | 79.36, 80.89, 77.31 | 0.99 |
| Store of 2,048 × 64 KiB, ms | 15.87, 15.81, 15.29 | 16.51, 16.64, 18.05 | 1.05 |
| Store of 512 × 256 KiB, ms | 13.38, 13.38, 12.99 | 14.27, 13.44, 14.27 | 1.07 |
| Store of 64 × 2 MiB, ms | 16.06, 14.97, 15.62 | 19.84, 21.5, 19.71 | **1.27** |
| Store of 16 × 8 MiB, ms | 17.92, 17.66, 17.28 | 22.14, 23.68, 20.48 | **1.25** |
| Store of 4 × 32 MiB, ms | 23.68, 25.98, 28.41 | 27.26, 27.77, 30.59 | 1.07 |

## Earlier figures

These are from about 79e02e4, before the changes in [link-results.md](link-results.md). The clusters of 8 and 12 nodes, the run lengths and the
full block size were not measured again.

| `tellwick`, caches warmed for 300 s | Highest load in each seed | Over memcached | Hits from host caches | p99 at load 1, ms | At 1.5 |
|---|---|---|---|---|---|
| kvfence | 5.43, 6.36, 5.28 | 2.41, 3.07, 2.46 | 61-66% | 25, 26, 24 | 32, 26, 28 |
| memcached with an unverified LRU cache on each host | 4.71, –, 4.75 | 2.09, –, 2.22 | 49-50% | 23, –, 23 | 24, –, 23 |
| memcached | 2.25, 2.07, 2.14 | | | 24, 32, 30 | 45, 41, 34 |
| kvfence with the host cache off | 1.43, –, 1.03 | 0.63, –, 0.48 | | 41, –, 80 | 317, –, 289 |

A dash is a seed that was not run. The prefix hit rate is 0.86 to 0.87, except with the host cache off at load 1.5 (0.85 and 0.80).
The median restore at load 1 takes 4 ms with kvfence and 13 to 15 ms with memcached. kvfence's 6.36 is a lower bound, because the machine
limited the next step.

### Other workloads

`links --workload NAME --loads 1`. The first two columns have 48 nodes and 120 s of warm-up, one seed. The others are a **scaled-down cluster** on
8 cores, with 300 s of warm-up and three seeds: `--nodes 8 --prompts 2000 --node-memory 96GiB --warmup 300s --step-duration 8s --repeats 3`.
Fewer nodes are better balanced, which favours kvfence on `tellwick` and memcached on shared blocks.

| [Workload](../docs/benchmarks.md#workloads) | 48 nodes: memcached, kvfence | Ratio | 8 nodes: memcached | kvfence | Median ratio | Hits from host caches |
|---|---|---|---|---|---|---|
| `tellwick` | above | | 1.99-2.18 | 6.38-6.67 | 3.11 | 66% |
| `shared-1` | | | 2.10-2.19 | 5.47-6.82 | 2.89 | 64% |
| `shared-4` | | | 2.01-2.05 | 6.10-6.92 | 3.03 | 66% |
| `shared-7` | | | 1.84-2.22 | 6.12-6.74 | 3.16 | 68% |
| `shared-12` | 1.19, 6.13 | 5.13 | 2.00-2.07 | 7.52-7.72 | 3.71 | 72% |
| `shared-32` | | | 1.31-1.65 | 9.76-10.8 | 7.25 | 82% |
| `shared-64` | | | 1.28-1.91 | 13.5-14.1 | 9.72 | 95% |
| `system-prompts` | | | 2.01-2.12 | 6.83-8.47 | 3.69 | 73% |
| `tree` | | | 2.09-2.21 | 10.3-11.1 | 4.83 | 82% |
| `private-caches` | | | 2.11-2.37 | 3.87-4.30 | 1.83 | 45% |
| `zipf-0.6` | 2.42, 3.09 | 1.28 | 2.23-2.25 | 2.83-3.18 | 1.36 | 29% |
| `engine-cache` | 4.89, 5.75 | 1.18 | 3.79-4.52 | 6.23-6.91 | 1.56 | 33% |
| `flash-crowd` | | | 1.58-1.83 | 3.21-4.52 | 2.48 | 81% |
| `conversations` | 2.34, 2.46 | 1.05 | 2.01-2.29 | 2.11-2.55 | 1.07 | 3% |
| `empty-caches` (not warmed) | | | 1.95-2.29 | 2.62-2.68 | 1.25 | 27% |
| Mooncake's conversation trace | | | 2.75-2.94 | 2.31-2.40 | 0.83 | 19% |
| `tellwick` against `memcached-lru` | above | | 4.52-5.11 | 6.29-6.69 | 1.35 | 65% |
| `tellwick`, host cache off | above | | 1.99-2.18 | 1.71-2.15 | 0.99 | |
| `--node-gbit 100 --host-gbit 25` | | | 0.95-2.23 | 4.60-5.07 | 2.39 | 62% |
| The same, host cache off | | | 0.95-2.02 | 1.19-1.56 | 0.84 | |

### Run length

`links --node-argument=--run-length=N`, highest load on `tellwick` unless stated. The usable prefix is the hit rate while one node of 48 is
paused, over the hit rate before: the mean of 8 nodes in each of three seeds, at load 0.5 and divisor 128.

| Run length | 48 nodes, host cache off, one seed | 12 nodes, off, median of three | The same, `shared-12` | 8 nodes, warm host caches, median of three | Usable prefix |
|---|---|---|---|---|---|
| 8 (default) | 1.43 | 1.80 | 1.20 | 6.43 | 0.855 |
| 4 | 1.84 | 2.02 | 1.59 | 6.53 | 0.78 |
| 2 | 1.85 | 2.00 | | 6.92 | 0.65 |
| 1 | 1.80 | 2.19 | 2.01 | 6.71 | |
| memcached | 2.25 | 2.10 | 1.58 | 2.14 | |

### At full block size

With 2 MiB blocks, 8 cores carry 8 nodes at a quarter of the link rates, so transfers take four times as long, and load 0.25 stands for
the peak. Three seeds; the caches hold 16% of the prompts and are warmed with 15 s of peak traffic.

```sh
sudo kvfence-bench links --divisor 1 --nodes 8 --hosts 8 --clients-per-host 1 --threads 2 --node-gbit 6.25 --host-gbit 25 \
    --node-memory 1536MiB --host-cache 1GiB --buffer-memory 768MiB --prompts 40 --warmup 15s --loads 0.25,0.375 \
    --step-duration 45s --no-search --systems memcached,kvfence,memcached-lru,kvfence-uncached
```

| System | p99 at load 0.25, ms | Over memcached | p99 at load 0.375, ms | Over memcached | Prefix hit rate |
|---|---|---|---|---|---|
| kvfence | 194-229 | 0.67, 0.93, 0.48 | 211-270 | 0.57, 0.66, 0.46 | 0.86-0.87 |
| memcached with LRU caches | 196-336 | 0.77, 0.79, 0.83 | 259-264 | 0.67, 0.64, 0.57 | 0.86 |
| memcached | 248-406 | | 385-463 | | 0.86-0.87 |
| kvfence, host cache off | 395-483 | 1.26, 1.95, 0.99 | 453-635 | 1.40, 1.54, 0.98 | 0.83-0.86 |

With `--congestion-control bbr`, kvfence's p50 is 1.09 to 1.16 times that with CUBIC, and its p99 0.94 to 1.12 times (host cache off, load 0.25,
four seeds).

### One restore on idle links

`links --idle`: p50 of restores of 80 blocks that no host has cached, from 48 nodes. The rows with 2 MiB blocks have 8 cores and
`--divisor 1 --hosts 2 --clients-per-host 1 --threads 4 --node-memory 400MiB --prompts 4`.

| Block, node link, host link | Seeds | Time of the bytes on the host's link, ms | kvfence | memcached |
|---|---|---|---|---|
| Divided by 64 | 1 | 14.0 | 14.7 | 14.1 |
| 2 MiB, 6.25 and 25 Gbit/s | 3 | 56.1 | 65.0 | 75.8 |
| 2 MiB, 25 and 100 Gbit/s | 3 | 14.0 | 21.6 | 39.2 |
