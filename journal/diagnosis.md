# Telling the causes of misses apart

## Problem

Three tenants with a split identity, a small quota and a timestamp in the prompt all showed `not_found`. Evictions had no tenant and no age, no metric showed an
identity, and nothing showed tokens or GPU time.

## Who knows what

| Fact | Known to | Path |
|---|---|---|
| Why and where a prefix ended, failed stores, tokens, the prefill rate | The client | 64 counts in the existing report, to a random node, at most every 100 ms |
| An identity's fields | The client | Every 15 s to one node for each tenant. With random nodes, every node would hold every description, which is about 10 KB with vLLM's settings. |
| Why a block is gone | The node that had it | A sample of removals |
| A lost node | Every node's ring | A member that vanishes while `Active` did not drain |

Misses that none of these explains are assigned by elimination in `diagnose/decision.rs`. A split and a timestamp look the same in the counts, because both miss at
block 0, so a split goes first.

Options that were rejected without being built:

- **Two samples of counters, taken by the command.** It needs live traffic and a wait. Nodes keep two exponentially weighted windows instead, whose ratios survive the end of the traffic.
- **The eviction policy's ghosts.** They have no cause or tenant, cover only memory, and reach back six times the node's size. A small quota on a large node needs another scale.
- **Counting a removed block only when it is stored again.** That costs reads nothing, but sees no read-only client. Both count now, and a mark prevents the double count.
- **Tokens from restores alone.** A vLLM load starts inside a block that the engine partly has, and only the scheduler knows the shortest of the ranks' prefixes.

## The sample of removals

| Table | Index bytes for each block (32,768 blocks; the documented limit is 420) | Reach |
|---|---|---|
| Two hash tables of 28,672 samples ("Report why prefixes end and attribute misses to removals") | 448 | 8 to 16 times the tenant's size |
| Generations that are thinned with their age, sized by the node's memory | 415 | 64 times or more |

The first guess was that a fixed 2 MB would not matter. The test of the index's size showed that it does on a small node.

Samples hold 32 bits of a keyed hash of a key. A tenant could use the counters to confirm that a prompt had been cached, so a purge removes them after 15 minutes.

## What a larger limit would gain

Three nodes, blocks of 4 KiB (scaled down), 1,000 prompts of 48 blocks and a new tail of 2, Zipf 1, 12,000 requests, one run each. The figures are points of hit rate.
The measured gain is from a second run with the larger limit.

| Change for each node | Measured | Distance in all removed bytes | Distance in bytes with as many uses |
|---|---|---|---|
| Memory, 8 to 16 MiB | 8.6 | 5.4 | 9.6 |
| Memory, 16 to 32 MiB | 9.3 | 6.1 | 8.8 |
| Memory, 8 to 32 MiB | 17.9 | 12.2 | 16.1 |
| Quota, 2 to 4 MiB | 9.1 | 4.3 | 10.0 |
| Quota, 4 to 8 MiB | 9.2 | 4.6 | 9.5 |
| Quota, 2 to 8 MiB | 18.3 | 10.2 | 16.3 |

The first estimate ("Thin the sample of removed blocks as it ages") treats the added memory as a FIFO queue of victims. The real policy spends it on blocks with more uses, so
that estimate was a third to a half too low. The drives' log has no use counts and keeps the first estimate, which was not compared with a larger disk.

## The choice of the window

At first the 5-minute window was used whenever the 10-second one had under 50 reads. A slow link slows the calls of a closed loop down, so the healthy past hid it: at 5 Mbit/s
only 8% of the weighted blocks had failed, after a healthy phase of 4 s. Four reads now suffice if the hit rate is 40 points below the long window's.

## Cost

CPU microseconds for each request of `kvfence-bench replay`, with blocks of 4 KiB and no host cache, on four cores, alternately before and after. The client's figure includes the
load generator and its checks. These runs precede the ranking by uses, which adds one lookup to each eviction.

| Load | Client before | Client after | Nodes before | Nodes after |
|---|---|---|---|---|
| Restores of 2 blocks, 10,000 a second | 223, 207, 213 | 221, 199, 191 | 46.0, 43.6, 43.5 | 46.4, 40.9, 38.9 |
| 8 blocks, 80% of them stored with an eviction | 556, 557, 592 | 530, 559, 600 | 205, 209, 222 | 206, 218, 233 |
| 4,000 clients of 1,000 tenants, a report for each call | 606, 505, 552 | 552, 503, 608 | 187, 157, 174 | 179, 156, 191 |

Restores show no difference beyond the noise. Stores with an eviction cost the nodes up to 5% more, which is about 1.5 µs for each block. With 1,000 tenants, a node has 2 to 3 MB more.
