# An independent check of replicas and kept stores

## Problem

[Replicas of hot runs](hot-runs.md) and the host cache's copies of a process's own stores are two new sources of a hit. The fault scenarios run on loopback, where a node has no backlog and so makes
no replica. A model that wrote neither mechanism checked both on real processes, with its own driver and checker. Those are not committed.

## Method

Five nodes, each behind a link of 200 Mbit/s, and ten Python clients had one network namespace each. Blocks had 64 KiB, so this is scaled down. Bursts of five restores of one prompt built the backlogs.
Every store had its own bytes, also for the same key, and overwrote its buffer at its return. So each hit names one store, and the checker compares it with that store's status and time.

| Scenario, of about 40 s | What happens |
|---|---|
| Steady | Purges, a maximum age of 4 s and a full quota, with rewrites, and with racing, duplicate and cancelled stores. Two tenants with the same prompt share a host cache. |
| Kill, 20 s pause and drain; two joins | The same load. Each fault hits the first node in one scenario, and the replica's node in another. |
| Eviction | The same load on full nodes |
| Purge race | A model version is purged while its runs become hot, and nodes pause for 20 to 150 ms |
| Two values | Each block has other bytes on its replica's node than on its first one |
| Memory | Nodes are about 90% full before the replicas come, and then up to 100%. Every confirmed block must stay. |

| Promise | Rule |
|---|---|
| Exact hits, atomic writes | A hit has all bytes of one store of its key, which reported `committed` or `unknown`. A host cache returns the value that the confirming epoch has. |
| Purge, maximum age | No hit begins after a later purge's return, or over 4 s after its store's end. A purge's count equals the copies in the nodes' metrics. |
| No false miss | No `not_found` for a committed block, unless it was purged, expired or subject to eviction, or its store's node was killed or paused. A drain excuses nothing. |
| Fencing | No hit names a stopped node, or the epoch from before its pause |
| Isolation, buffers | No buffer gets another tenant's bytes, and that of an incomplete restore does not change after the return |
| Quota, memory | The metrics stay within both, in samples every 0.5 s. Purged and expired tenants end at 0 bytes. |
| Deadlines | No call ends 50 ms late. The driver's own stalls are subtracted, so a separate process also times blocking calls without any allowance. |

A scenario fails unless it shows the replicas, redirects, hits on kept stores and other events that it is about.

## Results

No rule was violated. The table has the sums of one run of eleven scenarios, all but two values, which passed separately.

| | Count |
|---|---|
| Restores and lookups; stores | 60,807; 9,540 |
| Hits; from a host cache | 440,907; 125,277 |
| Replicated blocks; redirected blocks | 6,274; 158,115 |
| Kept stores that were hit; cached replicas that were hit | About 13,400; 1,483 |
| Purges; cancelled stores; duplicate stores | 75; 239; 1,108 |
| The latest return, after the deadline | 11.5 ms in the separate process, 41 ms in the driver |

Two deliberate defects showed that the check can fail:

| Defect | Violations |
|---|---|
| A replica starts at the age of 0 | 614 hits after the maximum age |
| The receiver of a replica ignores purges | 104 hits after a purge |

Disks, TLS, etcd, network partitions and the overwriting of erased bytes were not checked.

## What the code shows

| Question | Answer |
|---|---|
| Can a redirect's commit name a replica with other bytes in the host cache? | No. `CacheRule::name_copy` uses it only if the checksums are equal. |
| Can a replica be committed after a purge? | No. It takes a move's path, which checks the purges at the reservation and at the commit. |
| Can a receipt confirm the replica of an earlier commit? | Yes, because `confirm_replica` ignores the commit id. It costs one redirect: the reader returns with `ReplicaAbsent`. |
| Does a tenant get more than its share of a link? | Briefly. Replicas are sent in the share of the pings, beside the tenant's own. |

## Wrong guesses

- With all clients on one address, 16 blocks were replicated in 40 s, against 606 with one address each. A node leaves a host with a saturated route out of its backlog.
- The first purge race started the purge before the runs were hot, and had 51 hits on replicas. It has about 1,000 now.

## Replaced tests

`histories_of_load_only_processes_are_checked_together` failed once on busy cores, with two hits under another epoch than their put's. It assumed that no block moves unless a member joins or drains, and gave the checker no logs of
moves. But a writer that finds a running node stalled uses a substitute, which hands the block over. That run had no logs, so the cause was reproduced by stopping a second node:

| Stall | Violations without the nodes' logs | With them | Traced blocks |
|---|---|---|---|
| None | 0 | 0 | 0 |
| 0.3 s | 5 | 0 | 49 |
| 0.6 s | 12 | 0 | 151 |

The test now passes the logs, so each such hit needs a chain of moves under live leases. Its assertion that nothing moves is now `pause_and_removal_of_a_node_move_no_block`, on the virtual clock.
No other test or rule of the checker had the premise, but `docs/testing.md` did.

| Test that the host cache's changes replaced | Review |
|---|---|
| `cache_holds_exactly_the_most_popular_blocks` | As strict. Its successor compares the whole contents with a reference heap, which also fixes the margin. |
| `test_purged_and_rewritten_blocks_do_not_come_from_the_cache` | The same assertions. A rewrite by the reader itself is no longer in it; the `purge` fault scenario has hits on kept stores, and this check had that case. |

## A mutation that was caught only by chance

Without the check of the sender's lease, `join-faults` passed in 2 of 7 runs. The scenario delays one block beyond the lease, and relied on the loads to read that block from its receiver.
It now reads every node's copies after that round, and caught the mutation in 8 of 8 runs.
