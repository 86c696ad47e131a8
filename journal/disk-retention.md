# What a small disk keeps

## Problem

With a disk of 12 times the memory and a write limit of 1.144 times the first-seen bytes, `agents` had an amplification of 1.08 to 1.13. The target is 1.05.
The design's 1.004 is for 75 times the memory. At 12 times, the log lasts 52 minutes, and the traces' mixture needs 11.7 times for 1.05 with an ideal LRU. So the
tier has to match LRU, with only a tenth of its writes left for copies.

## The workload and the scaling

The 739 sessions of [kv-cache-tester](https://github.com/callanjfox/kv-cache-tester) hit .792, .909, .947, .955, .963, .965 and .967 with 1, 4, 15, 30, 60, 120 and 360 minutes
of retention. The generator's agents agree, and stay as they were. Two things differed from the target:

- **Chat pauses were log-uniform from 15 to 60 minutes.** The Bailian chat trace was not available. But the earlier analysis gives 4,270 computed blocks a second for the
  mixture at 10 times the memory, which keeps 35.5 minutes. Less the agents' measured share, that leaves 0.9% of the chat pauses above 35.5 minutes; the generator had 2.7%.
  That point is derived and not measured, and **it makes the target easier**, so the table shows it apart from the policy.
- **Time compression broke two things.** The burst was 10 minutes of wall time, so a compressed run never met the limit; a full drive now has a quarter of its size at most.
  And a pause of 2 s becomes shorter than a store, so a replayed turn now waits for its predecessor.

## Options

One simulated node behind an LRU memory, 12 hours at a 48th of the rate, with the limit. Seeds 1 and 2 were used for tuning.

| Step | Seeds 1 and 2 |
|---|---|
| Before | 1.126, 1.081 |
| A second stream alone, with the old chat pauses | 1.083, 1.063 |
| The corrected chat pauses alone | 1.064, 1.066 |
| Both, for tenants above twice the mean of late uses | 1.048, 1.051 |
| A free segment for each head, and a wider copy window in the long stream | 1.048, 1.050 |
| **Above 1.5 times the mean** | **1.036, 1.041** |
| The same, with a longer lifetime | 1.039, 1.042 |
| The same as the bold row, beside single-use tenants at twice the rate, which get none of the remaining budget | 1.042, 1.038 |
| The final lifetimes, on 16, 32 and 64 segments | 1.098, 1.094; 1.057, 1.052; 1.041, 1.047 |
| LRU of both sizes, without a limit | 1.032, 1.037 |

- Agents write 18% of the blocks, and caused most of the loss. Copies for them exceed the limit, but a segment that is reclaimed later costs no write.
- A narrower copy window saved writes and cost 0.01. I expected that copies in the wrong stream caused the remaining loss; the threshold did.
- Up to three segments are empty on average, so a small file now has 60 to 120 and not 16. The price is that only a file of 4 GiB takes blocks of 64 MiB.
- A test of significance for the long stream (27360cba) is a real trade-off, on four nodes. With 0, 1, 1.4 and 2 standard deviations, `agents` (seed 401) had 1.046, 1.053, 1.059 and 1.072,
  and the public agent sessions, as four equal tenants, had 1.035, 1.037, 1.020 and 1.020. It was removed, because tenants with few sessions would never pass it.
  So equal tenants are 0.026 above LRU, where one stream has 0.011.
- Evidence that is pooled over all tenants (the commit "Lengthen retention only if the tenants differ by more than chance") has the same trade-off, and was removed too. On three new random
  placements of the 739 sessions in 22 hours, it took the distance to LRU from 0.010, 0.015 and 0.011 to 0.002, 0.006 and 0.005. But `agents` went from 1.046, 1.028 and 1.054 (seeds 401, 402 and 7103) to 1.047, 1.032 and 1.074, and has no margin.
  A variant that weighs all tenants equally cost 0.001 on the first two seeds, but many idle tenants would hide a difference from it. The placement with 0.026 was not available.

## Real nodes

The disk was virtual, and the machine had a load average of 60 to 170 on 32 cores. Two servers, 7 hours of `agents`, compressed:

| Lookups a second, block | System | Amplification | p99 | Written | Remark |
|---|---|---|---|---|---|
| 18,000, 16 KiB, seed 302 | kvfence | 1.052 | 0.2 s | 9.5 GB | 111 blocks refused as `overloaded`. The simulation has 1.038. |
| 18,000, 16 KiB, seed 101 | kvfence | 1.24 | 0.8 s | 9.4 GB | 6,334 blocks refused as `overloaded`. The simulation has 1.115 for this small sample, which needs more than the limit. |
| | memcached 1.6 with extstore's default compaction | 1.93 | 44 s | 18.3 GB | Saturated |
| 25,000, 8 KiB | kvfence | 3.05 | 0.2 s | 11.2 GB | 1.9 million blocks refused as `overloaded` |
| | memcached, compacting only under 2 free pages | 4.31 | 57 s | 65.4 GB | Saturated |

Apart from the first, these runs measure the lack of CPU time and not the policies. On that machine a read of 4 KiB from disk cost a node about 200 µs and 19 context switches,
probably at the locks that 16 readers share with the I/O threads. A node then sheds stores, and each hole causes more work.

## Real nodes on 32 cores

Five runs of the manual's command side by side, each on 6 AMD EPYC cores, sharing one virtual disk. The host was busy: the virtual CPUs waited for a quarter of the time for which they ran.

| Run | Amplification | Stores refused as `overloaded` | Restore p99, ms | Written, GB |
|---|---|---|---|---|
| Seed 7101 | 1.045 | 0 | 88 | 13.5 |
| Seed 7102 | 1.060 | 1.3% | 114 | 13.4 |
| Seed 7103 | 1.078 | 1.4% | 129 | 13.4 |
| Seed 7101 beside single-use tenants, whose misses are in the denominator | 1.028 | 2.6% | 129 | 14.2 |
| Seed 7101, memcached with extstore | 2.45 | 17% timed out | 39,846 | 46.8 |

Only the run without refusals met 1.05. A time compression of 60 asks each node for the request rate of many, so the cost of a small read from disk decides. [Batches](disk-batches.md) have since cut that cost. memcached was saturated too, so its row shows no difference between the policies.

## Beside tenants that never reread

An outside run had 1.08 there; its workload was not available. The manual's simulation with `--single-use-rate 111.1` adds twice the other tenants' new blocks, so their own amplification has three times the printed excess: 1.044 to 1.056.
I expected that the refused blocks disturb the admission. They do not. No variant gains more than the seeds differ, so none was kept:

| Variant | Printed amplification, seeds 401, 402, 511 and 512 |
|---|---|
| Unchanged | 1.0185, 1.0181, 1.0180, 1.0147 |
| A restricted tenant's commits do not advance the reviews, whose window they shorten to a third | 1.0198, 1.0210, 1.0176, 1.0145 |
| They take an eighth of their share of the reuse samples | 1.0185, 1.0179, 1.0182, 1.0144 |
| Both | 1.0183, 1.0182, 1.0175, 1.0148 |
| The long stream begins at 1.25 times the mean | 1.0186, 1.0165, 1.0175, 1.0143 |

Without those tenants, the same seeds have 1.046, 1.025, 1.049 and 1.068, and write at 97 to 100% of the limit. So seed 512 misses 1.05 on its own. The margin is lacking at this disk size and write limit with or without such tenants.
