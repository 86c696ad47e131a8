# Does the next target hold on real processes?

## The question for a whole machine

Do 48 nodes with disks serve 800 clients and 1,000 tenants within 50 ms plus 1 ms a block, at 60,000 lookups a second and at twice that, also while a rack is lost?
Is the amplification at most 1.05 once the disks are full? Three nodes on shared cores ran both commands, but cannot answer that. It needs 32 otherwise idle cores.

The commands and the results are in [the manual](../docs/performance.md#agents-on-nodes-with-disks). This entry has the other runs.

| Requirement | Result |
|---|---|
| Amplification of at most 1.05 within the write limit | Met, scaled down: 1.005, 1.007, 1.012. `simulate` has 1.004 on 24 nodes, and LRU 1.002. |
| 99% of the restores within the bound | Missed with 800 clients and 4 KiB: 5.6 to 6.3% are slow, for a cause that is not established. Met by smaller deployments from 32 or 64 KiB on. |
| Twice the rate | Not shown with 800 clients, which need more than 32 cores. 4 nodes with 32 KiB kept the hit rate, with 0.72 of their links in use. |
| p99 within 1.5 times the usual, 5 s after a rack is lost or returns | Met in one run: at most 1.02 times |
| No wrong hit, no late call | No wrong hit. No late call in any run of `links`. The compressed runs had late calls while their process had no core. |

No code of the product changed. The earlier amplification of 1.04 to 1.06 is for a disk of 12 times the memory; the target has 75 times.

## How to scale it

| Option | Result |
|---|---|
| One run for everything | The disks take 6 hours to fill, and 720 GB even with blocks of 4 KiB |
| Many machines | Not tried. An agent's prompt needs every node, and these virtual machines lose up to a third of their CPU time, so the slowest one would decide. |
| Time compression with 800 clients | They need several processes, and a turn waits for its predecessor only within a process. A pause of 2 s would become a miss. |
| **Compression with 16 clients for the amplification, and `links` in real time for the latency** | Chosen |

| Compression, on 8 cores | Seeds 8301 to 8303 | Late calls, all without a core | Cores that the hypervisor took, on average |
|---|---|---|---|
| 40 times | 1.005, 1.007, 1.012 | 1, 0, 962 | 0.9 to 1.1 |
| 60 times | 1.016, 1.121, 3.94 | 31, 34, 4,377 | 1.3, 1.5, 2.7 |

The two bad runs lacked CPU time: their stores ended at the deadline.

## Where the time goes

48 nodes and 800 clients on 32 cores, seed 8201, with bytes and link rates divided by 1,024. Each cell is one run. The tool does not time the single nodes or hosts of a phase.

| Phase | Limit, and how it was counted | Half | 90% | Last, or slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|
| Start, and store the open sessions (about 7.5 million blocks) | Not counted: production has no such phase | | | 102 s | 32 requests at a time | |
| Restores at 60,000 lookups a second | 0.35 ms a block on a host's link: 3.5 ms for a chat of 10 blocks, and 190 ms for an agent's 542. One request in 20 is an agent's, and their longest fifth needs over about 300 ms. | 4 ms | 67 ms | 416 ms | Nodes compute on 7.2 cores, clients and their generator on 9.2, and 14 are idle. Node links send 43% of the time (the busiest 46%), and host links a calculated 10%. The disk moves 0.08 GB/s, and 0.03 cores wait for it. | More work: the slowest 1% are long prompts, at about 1.4 times their link's time |
| At 120,000 | The same | 56 ms | 166 ms | 590 ms | Nodes 9.9 cores, clients 16.9, 4 idle. Links 66%. | The machine: 4,516 blocks were refused as `overloaded`, and the hit rate fell to 0.70 |

A quarter of the deployment needs 3.8 cores at its peak and 7.4 at twice that. So twice the rate needs at least 30 busy cores, and the profile is flat: wakeups and the network stack lead it.
A first run on a machine that lost a fifth of its CPU time to the hypervisor failed at load 1 already, with a hit rate of 0.75.

## Slow restores depend on the scaling

A slow restore is presumably a chat's, whose replies queue on the host's link behind another client's long prompt. The share falls as blocks and link rates grow.

| Slow restores at load 1 (and 2), one run each on 8 cores | 4 KiB | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
|---|---|---|---|---|---|
| 48 nodes, 4 hosts | 4.5% (8.5%) | 2.3% (9.3%) | | 0.6% (1.7%) | 0.3% (1.5%) |
| 8 nodes, 33 hosts, two steps | 4.4%, 7.9% (7.8%) | 0.8%, 0.7% (CPUs full) | | | |
| 4 nodes, 16 hosts, two steps | | | 0.1%, 0.1% (1.1%) | | |

Without host caches, the 8 nodes had 4.9% and 5.0% at 4 KiB. With 48 nodes, 4 hosts and 4 KiB, 47 blocks also ended as `node_suspected`, although the nodes' links were 1% busy, and the amplification was 1.18. Larger blocks had none.

## Scaled windows do not help

The first runs with 800 clients (seeds 8201 and 8202) had 6.4 and 7.4% slow restores, and an amplification of 1.010 and 1.002. The guess was that the product's byte constants cause them.
A node keeps a host's queue near 2 ms, but its window for a host is at least 64 KiB. 48 such windows are 0.25 ms of a real link, and 250 ms of a link that is divided by 1,024.

**The guess was wrong: scaling those constants removes no slow restores.** The scaled build is an experiment and **not the shipped one**. It is 15abf3b3 with only these changes.
2,896 bytes are two TCP segments, below which a receiver delays its acknowledgement. The other values are divided by 1,024.

| File under `src/state/` | Constant | Shipped | Scaled |
|---|---|---|---|
| Node, `schedule/path.rs` | `MIN_WINDOW_BYTES` | 64 KiB | 2,896 |
| Node, `schedule/dispatch.rs` | `MIN_GRANT_BYTES` | 16 KiB | 2,896 |
| Node, `schedule/dispatch.rs` | `SMALL_TRANSFER_BYTES` | 256 KiB | 256 |
| Client, `window.rs` | `MIN_NODE_BYTES` | 4 MiB | 4 KiB |
| Client, `window.rs` | `MIN_WINDOW_BYTES` | 256 KiB | 256 |
| Client, `link_rate.rs` | `INITIAL_BYTES_PER_SECOND` | 10,000,000 | 9,766 |

The builds ran alternately on 32 otherwise idle cores, with the manual's command and `--loads 1,1`. Each cell has the first and the second step, of 20 s and about 34,000 restores each.
The amplification is the miss rate over that of the tool's LRU model, which has the capacity of the disks.

| Build | Seed | Slow restores | p50 in ms | p99 in ms | Amplification | Blocks refused as `overloaded` | Share of the CPUs in use |
|---|---|---|---|---|---|---|---|
| Shipped | 8401 | 6.15%, 5.97% | 4.0, 3.9 | 424, 449 | 1.022, 1.024 | 0, 5 | 0.57, 0.56 |
| Shipped | 8402 | 6.20%, 5.80% | 3.9, 3.7 | 428, 414 | 1.000, 1.023 | 0, 0 | 0.56, 0.54 |
| Shipped | 8403 | 6.33%, 5.58% | 3.7, 3.5 | 406, 375 | 1.004, 1.001 | 0, 0 | 0.55, 0.53 |
| Scaled | 8401 | 7.10%, 6.48% | 4.2, 4.1 | 494, 500 | 1.079, 1.055 | 36, 33 | 0.62, 0.61 |
| Scaled | 8402 | 6.41%, 6.40% | 4.1, 4.3 | 498, 465 | 1.045, 1.057 | 31, 24 | 0.62, 0.66 |
| Scaled | 8403 | 6.85%, 6.21% | 4.5, 4.0 | 479, 444 | 1.111, 1.049 | 36, 20 | 0.66, 0.62 |

No run had a wrong hit (5.3 to 5.5 million verified in each) or a late call. The scaled build is worse in every pair of steps. The constants were not varied one by one.
In a step of the shipped build, 1 to 13 blocks ended as `node_stalled` and up to 2 as `node_suspected`, without any injected fault.
The warm-up had failed calls in two runs: shipped with seed 8402, and scaled with 8403.

The warm-up runs on unthrottled links, so the clients begin the first step with too high a rate estimate. That explains little: the second step has at most 0.8 percentage points fewer slow restores.

The next guess comes from reading the code, and is **not tested**:

- A node applies its window for a host only after three intervals of 20 ms with a queue. An agent's prompt of 542 blocks has on average 11 on each node, so the node may have sent them all by then.
- Until then, only the client's window and TCP bound the queue. The client's window holds at least 50 ms of its link (`QUEUE_TIME`), which is the whole constant term of the bound.
- `links` gives a send buffer at least four packets. 48 full buffers take 270, 135, 67 and 34 ms of a host's link with blocks of 4, 16, 64 and 128 KiB, and 17 ms unscaled. That fits the trend above, but so did the wrong guess.

A build with a shorter `QUEUE_TIME` would test this. Until then, the product is not ruled out as the cause.

## A prefill that outruns the drive

Three runs of 12 nodes and 200 clients with 16 KiB (seeds 8231 to 8233) had an amplification of 1.33 to 1.60 at load 1, although their restores were complete and every store was accepted.
Their prefill stored about 30 GB in 25 s on one virtual disk, and [a store never waits for a drive](disk-in-the-node.md#measurements). They had 1.0 to 1.5% slow restores, and 3.7 to 4.6% at load 2.
That the blocks left memory before their write is the probable cause; `disk_dropped_blocks_total` was not recorded.

## What stands in the way

- A run with 800 clients and blocks of 64 KiB needs about 700 GB of drives and more than 32 cores.
- The drives' own time is missing from every run. At 7 GB/s, a run of 8 blocks takes 5 ms.
- A rack holds a run of nearly every agent's prompt, so its loss multiplies the compute time by up to 6. Only a second copy would avoid that.
