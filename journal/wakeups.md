# CPU time for each request, and what limits the ratios over memcached

## Problem

The targets over memcached were 4 times its load on `tellwick`, 1.0 on `conversations`, 1.1 on `sticky-conversations` (over `memcached-lru`), and 1.2 times its p99 on `tellwick` without host caches.
The first was thought to need a fifth less CPU time. **All four are missed.** CPU time fell by 3 to 12%, more of it in the load generator than in the product.

All runs are `kvfence-bench links`, **scaled down by 64**. No hit was wrong and no call late in the runs on 32 cores.

## Results

48 nodes and 400 clients on 32 otherwise idle cores. 9305297f and 704266b2 ran alternately, with the seeds 57021 to 57023 and `--loads 1 4.5`. CPU time is that of the whole machine, including the emulated network.

| `tellwick` | Before | After |
|---|---|---|
| CPU ms for each request at load 1 | 13.7, 14.4, 14.1 | 11.8, 12.6, 12.8 |
| At load 4.5 | 14.2, 14.4, 14.2 | 13.5, 13.3, 13.1 |
| Near load 5.9 | 13.7, 13.4, 14.0 | 13.0, 12.8, 13.6 |
| Highest load | 6.30, 6.01, 6.13 | 6.32, 6.17, 6.20 |
| Mean use of the nodes' links there | 0.92, 0.93, 0.91 | 0.92, 0.95, 0.92 |
| Use of the CPUs there | 0.91, 0.91, 0.91 | 0.88, 0.90, 0.88 |
| memcached's highest load, and the ratio | | 1.93, 2.12, 2.12; **3.27, 2.91, 2.92** |

The highest loads differ by less than a step of the search. On `conversations` (one seed), a request took 23.2 ms before and 20.4 after at load 1, and 21.9 and 23.6 before and 19.5 and 21.4 after at load 2.

| Target | Measured | What stands in the way |
|---|---|---|
| `tellwick`: 4 | 2.9 to 3.3 | **The links.** At the measured 60 to 62% of hits from host caches, they are full at a load of 6.5 to 6.9, which is 3.1 to 3.6 times memcached's. A cache with the 102 most popular prompts would serve 64%. The target needs 66 to 70%, so larger host caches, and then also less CPU time. |
| `conversations`: 1.0 | 0.92, 0.94, 0.95 † | **Queues of whole runs.** p99 passes 250 ms with the links 0.85 to 0.90 busy and the CPUs 0.65 to 0.68. memcached, which places single blocks, reaches 0.95 to 0.96. Builds whose CPU time differed by 8% had the same highest load. |
| `sticky-conversations`: 1.1 | 0.87 (8.89 against 10.25; one seed) | **This machine's CPUs**, 0.93 busy with the links at 0.43. A request takes 9.4 ms against 6.4, and the target needs about 7.5. |
| p99 without host caches: 1.2 | 1.27, 1.15, 1.35 † (medians of three steps: 38, 39 and 42 ms against 30, 34 and 31) | [Queues of whole runs](hot-runs.md#what-stands-in-the-way), with the CPUs 0.18 busy. The search behind the prefix is not the cause; see below. |

† Seeds 57011 to 57013, with a build that also had the limit on replacements below, and lacked later changes to the windows.

## Where the time goes

With 48 nodes and 24 hosts on 6 cores, a request of `tellwick` made about 27 exchanges with nodes, 110 context switches and 900 system calls. Half of the time is in user space, and no function of this project has 2%.
A thread that only sleeps and reads one file takes 40 µs for each wakeup here, presumably because hundreds of processes share the cores and their caches.

| At load 4.5 on 32 cores, before | µs for each request | Times scheduled |
|---|---|---|
| Clients' I/O threads | 5,700-6,000 | 26-29 |
| Nodes' I/O threads | 4,300-4,500 | 22-31 |
| Host cache's thread, with caches that had just filled | 1,400-1,500 | 6-8 |
| Load generator, with the keys | 1,600-1,700 | 21-22 |
| Clients' control threads | 270-300 | 3.5 |
| Nodes' other threads | 280-290 | 3 |
| `ksoftirqd` | 560-620 | 6 |

The emulated network's interrupts take 3,400 µs, mostly within those threads. memcached takes 9 to 10 ms for a request on the same emulated network, without any checksum.

The exchanges are 11 probes and gets for the runs, about 5 for the candidates of the first absent block, 3 or 4 reserves with as many uploads and commits, and one or two reports. Only the reports were optional.

## Changes

To separate small differences on a busy machine, two builds ran at the same time on the same six cores. Their threads' CPU times then differ by about 1% without a change.

| Change | Part | Gain, with 24 nodes and 10 hosts |
|---|---|---|
| The stall sampler sleeps until 50 ms before the next possible deadline, instead of waking every 25 ms | Load generator | 2.9% of all CPU time; 7 wakeups for each request |
| Up to 1 MiB is generated without a blocking thread | Load generator | 1.3%; 4.5 wakeups |
| The connections of a thread tick together, and a client older than 16 s reports once a second instead of ten times | Product | About 2%; 4 wakeups. The two were not timed separately. |

memcached's clients use the same load generator. **Costs:** a connection's first tick comes after 10 to 20 ms instead of 11, and later ones after 10 instead of 11.
The `prefix_*` metrics lag by up to 1 s, and a client's exit loses as much of them.

## The added CPU time on `conversations`

Profiles of a434820 and 7c1b6325, at the same time on six cores at load 2.1, one run each. The commits between them were not bisected.

| µs for each request | 8 nodes, caches filling: old | New | 6 nodes, 1,200 conversations: old | New |
|---|---|---|---|---|
| Host cache's thread | 2,755 | **4,836** | 540 | **2,260** |
| Clients' I/O threads | 5,790 | 6,593 | 5,457 | 7,208 |
| Nodes' I/O threads | 4,805 | 5,283 | 4,784 | 5,547 |
| The load generator's dispatcher and stall sampler | 121 | **795** | 120 | **662** |
| Clients' control threads | 136 | 400 | 116 | 655 |
| All | 14,967 | 19,670 | 12,288 | 17,693 |

The largest part is admission to the host cache. 0.3.0 wrote through a mapping. Now a block passes through [a private buffer](host-cache-admission.md) and about 25 system calls, which keep a truncated file from raising SIGBUS.
The sampler's part is gone. The rest is spread over many functions.

## Attempts that were not kept

| Attempt | Result |
|---|---|
| `lto = "fat"` with one codegen unit | **4% less CPU time** in one pair. A release build takes 276 s instead of 103 on 32 cores, and CI builds that profile. |
| mimalloc, preloaded; with huge pages; glibc with huge pages | 0%; 1%; 1% |
| At most 8 replacements in the host cache for each hit, and one for 16 misses | In the policy's model, `conversations` at load 2 replaced 15,500 copies instead of 99,700, and hit 0.6% instead of 1.5%; other workloads were equal. Real processes, with 3% of hits, saved nothing, and one run of the scenario `credentials` on a busy machine kept no store. |
| Ask all candidates as soon as the first target lacks a block | No effect on p99 without host caches: 57 and 74 ms against 60 and 93 (16 nodes, a noisy machine). With no search at all, it was 61 and 65. |
| `--run-length 4` | p50 fell by 2 ms, and p99 did not: 68 and 73 ms against 67 and 60, on the same machine |

| Not built | Limit of the gain, from profiles | Why not |
|---|---|---|
| One sweep of the host cache for all of a host's processes | 3% | The erasure within 2 s has no time left for a sweeper that dies |
| Fewer delivery reports on nodes | About 4% | The windows need their timing |
| Prefetching a probe's index entries | 1% | Within the noise of a whole run |
