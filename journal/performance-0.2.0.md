# Performance of release 0.2.0

These are the figures that release 0.2.0 (a434820) documented, with the commands of that commit. Its placement, failure detection and
host cache have been replaced since, and the search for the highest load [understated it](recomputation.md#the-trace-failed-because-of-the-search) on conversations and the trace.

The figures are from otherwise idle virtual machines with 32 AMD EPYC cores. kvfence verifies every block's checksum;
memcached 1.6.18 verifies nothing. No run on links had a wrong hit or a late kvfence call.

## On links

`kvfence-bench links` runs the reference deployment: 48 nodes with 25 Gbit/s, and 100 hosts with 100 Gbit/s, a 16 GiB host
cache and four clients each. **Block size, link rates and memory are divided by 64**, so request rates and transfer times are
real, but copies look nearly free. Load 1 is the peak of 30,000 lookups a second. The highest load has a restore p99 under 250 ms, the
full hit rate and 99% of the writes, and is found to 5%. Ratios compare runs with the same seed.

```sh
sudo kvfence-bench links --seed 8101 --repeats 3 --systems memcached,kvfence-uncached --warmup 10s --idle
sudo kvfence-bench links --seed 8101 --repeats 3 --systems kvfence,memcached-lru --warmup 900s
```

| `tellwick`, host caches warmed for 900 s | Highest load in each seed | Over memcached | Hits from host caches | p99 at load 1, ms | At 1.5 |
|---|---|---|---|---|---|
| kvfence | 6.31, 6.25, 6.10 | 3.42, 3.11, 2.99 | 61-64% | 25, 24, 26 | 26, 26, 28 |
| memcached with an unverified LRU cache on each host | 4.74, 4.65, 4.63 | 2.57, 2.32, 2.27 | 48-52% | 23, 23, 22 | 24, 25, 26 |
| memcached | 1.85, 2.01, 2.04 | | | 35, 33, 35 | 37, 35, 34 |
| kvfence with the host cache off | 1.50, 1.43, 1.58 | 0.81, 0.71, 0.77 | | 43, 47, 45 | 243, 264, 103 |

The prefix hit rate is 0.86 to 0.87. The median restore at load 1 takes 3 to 4 ms with kvfence and 12 to 14 ms with memcached. At kvfence's
highest load, the busiest link is 98 to 100% busy and the CPUs 82%. The next step fills a link and is also `MACHINE-LIMITED`.
**Scaled down** to half the link rates (`--node-gbit 12.5 --host-gbit 50 --loads 0.5`, one seed), the CPUs are 45% busy and the ratio is 3.09.
Host caches need more than 300 s of peak traffic to reach their steady state. With a warm-up of 120 s, kvfence holds 6.30, 6.06 and 5.62.

![Restore p99 and prefix hit rate against load](load-0.2.0.svg)

Perfectly balanced links carry a load of 2.7 without host caches. On idle links, a restore of 80 uncached blocks takes 14.2 to 14.5 ms with
kvfence and 14.0 to 14.1 ms with memcached; its bytes need 14.0 ms on the host's link.

### Other workloads

`links --workload NAME --loads 1 --warmup DURATION`, with 48 nodes and one seed each. Pairs are kvfence, then memcached.

| Workload | Warm-up of the host caches, s | Highest load | Ratio | Hits from host caches | p99 at load 1, ms |
|---|---|---|---|---|---|
| `shared-64` | 300 | 10.86 †, 1.26 | 8.64 | 94% | 13, 43 |
| `shared-12` | 300 | 7.68 †, 1.10 | 6.96 | 71% | 22, 164 |
| `tree` | 300 | 9.01 †, 1.37 | 6.57 | 82% | 19, 33 |
| `system-prompts` | 300 | 6.70 †, 1.55 | 4.34 | 70% | 23, 31 |
| `private-caches` | 300 | 4.64, 2.01 | 2.31 | 48% | 30, 32 |
| `zipf-0.6` | 300 | 3.29, 2.28 | 1.44 | 25% | 32, 29 |
| `engine-cache` | 300 | 6.74, 4.76 | 1.42 | 32% | 25, 23 |
| `flash-crowd` | 300 | 1.55, 1.18 | 1.32 | 78% | 156, 35 |
| `conversations` | 120 | 2.36, 2.39 | 0.99 | 1% | 38, 33 |
| `empty-caches` | 0 | 1.79, 1.91 | 0.94 | 26% | 35, 34 |
| Mooncake's conversation trace | 120 | 1.60, 1.74 | 0.92 | 15% | 37, 35 |

† The machine's CPUs were 80 to 87% busy, and the next step failed with no full link.

kvfence is up to 8% behind memcached where hosts seldom reuse a prompt or start with empty caches. On the trace, the hit rate limits it, with the busiest
link at 56%. In a flash crowd on a new prompt, its p99 is over four times memcached's.

### Run length

With the host cache off, kvfence holds less load than memcached. It keeps runs of 8 blocks on one node, which limits the loss from a
failed node but puts more of a popular prompt on one link. Without host caches, use `--run-length 4`: it narrows the gap, but a
failed node then costs more of each prefix. With warm host caches, keep the default. `links --node-argument=--run-length=N` compares
run lengths, and the [journal](release-measurements.md#run-length) has such a comparison.

### Faults

```sh
sudo kvfence-bench links --systems kvfence,kvfence-uncached --warmup 300s --loads --no-search --membership etcd --timeline 100s \
    --fault limit=1@6s+12s,pause@24s+8s,cut@42s+8s,kill@60s+10s,store-pause@80s+10s
```

![Restore p99 and prefix hit rate through node faults and an etcd outage](timeline-0.2.0.svg)

One run each at load 1. Each cell has the host cache on, then off. p99 and the hit rate leave out a fault's first 2 s.

| Fault | p99, ms | Longest restore, ms | Prefix hit rate |
|---|---|---|---|
| None | 24, 50 | 33, 70 | 0.87, 0.87 |
| One node's link has 1 Gbit/s | 24, 40 | 226, 373 | 0.77, 0.77 |
| One node is paused | 24, 37 | 114, 114 | 0.76, 0.77 |
| One node's link drops every packet | 24, 50 | 92, 102 | 0.77, 0.78 |
| One node is killed | 24, 38 | 36, 54 | 0.80, 0.78 |
| etcd is paused | 24, 36 | 38, 56 | 0 after about 5 s |

With default flags, every restore misses once the leases expire in an etcd outage. The hits return within a second of its end.
`--outage-limit` keeps the nodes serving.

### Overload

`--systems kvfence-uncached --timeline 26s --fault load=4.5@5s+10s` offers three times the highest load without host caches.
Restores then end their prefixes early: p99 is 313 ms, the longest restore 371 ms, and the prefix hit rate 0.43. Goodput is
57,000 blocks a second, against 39,000 at the highest load. p99 and the hit rate recover 1 s after the overload.

## On loopback

Without links, the CPU is the limit. These runs have four nodes, 2 MiB blocks and **the host cache off**. Each cell is the median of three runs of
`kvfence-bench compare --measure idle --measure read --measure write --step-duration 2s`.

| | kvfence | memcached |
|---|---|---|
| Restore of 80 blocks on an idle cluster: p50, p99 | 6.6 ms, 8.2 ms | 7.6 ms, 9.5 ms |
| Reads, with the range | 41 GB/s (41-47) | 34 GB/s (33-37) |
| CPU seconds per GB read: server, client | 0.18, 0.55 | 0.41, 0.47 |
| Writes, with the range | 32 GB/s (30-33) | 34 GB/s (33-36) |
| CPU seconds per GB written: server, client | 0.46, 0.49 | 0.51, 0.41 |

kvfence writes slightly slower than memcached, and its client uses more CPU time.

### Single calls

`kvfence-bench micro --sweep block-count --sweep block-size --case-duration 400ms`, from Rust: the median p50 of three runs.

| Blocks | Restore, ms | Store, ms |
|---|---|---|
| 1 × 2 MiB | 0.9 | 1.4 |
| 4 × 2 MiB | 1.9 | 2.3 |
| 16 × 2 MiB | 3.3 | 4.9 |
| 80 × 2 MiB | 8.2 | 13.6 |
| 512 × 2 MiB | 33.5 | 79.4 |
| 2,048 × 64 KiB | 10.2 | 16.6 |
| 512 × 256 KiB | 8.8 | 14.3 |
| 64 × 2 MiB | 6.1 | 19.8 |
| 16 × 8 MiB | 8.4 | 22.1 |
| 4 × 32 MiB | 13.9 | 27.8 |

### TLS

One run of `scripts/measure_costs.py tls 1`.

| | Plain | TLS |
|---|---|---|
| Reads at saturation | 31 GB/s | 9 GB/s |
| CPU seconds per GB read: node, client | 0.24, 0.68 | 1.41, 1.82 |
| p50 of 80 blocks on an idle cluster: restore, store | 7.7 ms, 14 ms | 27 ms, 26 ms |

## Host cache

`cargo run --release -p kvfence-host-cache --example measure_host_cache`, on one thread of an AMD EPYC virtual machine with
32 cores and no AVX-512, over 1 GiB of blocks. Each cell is the range of three runs. With AVX-512, a read copies and hashes in one
pass instead of two.

| Block | Memory copy | Read with checksum | Ratio | Confirmation | Refusal | Replacement |
|---|---|---|---|---|---|---|
| 32 KiB | 3.4-3.6 µs | 16.5-16.8 µs | 4.7-4.9 | 0.6-0.7 µs | 0.6 µs | 3.8-4.0 µs |
| 2 MiB | 233-235 µs | 898-912 µs | 3.9 | 0.6 µs | 0.6 µs | 101-109 µs |

An empty cache fills at 1.0 to 1.2 GB/s in one process. A restore reads its blocks on several threads.
