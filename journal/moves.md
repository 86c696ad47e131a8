Replaced by [the handover](handover.md), except for the transfer and its priority. The code that this entry describes is in 78f19f5.

# Drain and rebalance

## Problem

A planned stop cost as much as a crash. On SIGTERM a node refused requests for 6 s while it stayed in the ring, and its
blocks were gone. A rolling restart of four nodes without writes ended at a prefix hit rate of 0. A joiner started empty,
although its blocks were still on the previous owners.

## Push or pull

Only the pull was built. The comparison is from the design, not from measurements.

| | The sender pushes | The receiver pulls |
|---|---|---|
| Sending | A second path through the scheduler, beside that of gets | An ordinary get, with its zero-copy send and its lease check for each block |
| The sender's lease | Needs a reference time on the receiver's clock, so another round trip | The client's final check, unchanged |
| Age | A message can wait in a socket for the length of a pause | Counted from the receiver's own request |
| 47 senders after a join | Needs admission on the receiver | The receiver runs two pulls |
| Readiness | Every member must report to the joiner | The joiner knows when each member has run out |

A pull needs one extra message, the announcement, because only the sender knows about a drain's queue and late commits.

## The protocol

1. The receiver asks for an offer: up to 128 blocks with their metadata, and the sender's last purge.
2. It reserves 8 of them (at least 256 KiB, at most 32 MiB). Its quota and eviction order may refuse one before any payload moves.
3. It gets them. Each must pass the lease check of a hit, the receiver's own lease check, the purge check and the writer's checksum.
4. Its next request carries a receipt. The sender removes the confirmed blocks 2 s later, unless it drains.

`tests/move_model.rs` was written first. It has 972,082 states with purges and a restored store, and 264,384 with ages.
Each of nine defects has a counterexample.

**Purges.** The first idea was to refuse a block if the receiver has a higher purge sequence number with a matching scope.
That accepts a sender that is *ahead*, which is wrong after a restore of the membership store: its purge 1 may be another
purge 1. The receiver now accepts only a position that it has applied itself, nonce included, and otherwise asks again after
100 ms. Requiring equal positions would be simpler, but frequent purges of other tenants would then starve a drain.

## Which blocks move

"Every block that the node holds but does not own" was the planned rule. It takes blocks from clients that avoid the owner
and read them on the substitute. The rule is now:

| Block | Moves | Local copy |
|---|---|---|
| Any block of a draining node | At once | Stays until the node leaves |
| A block of a new member | At once | Removed after 2 s |
| Committed during a drain, or within 5 s of its owner's join | At once | Left to eviction |
| Committed on a substitute | Once no put for that owner has arrived for 20 s | Left to eviction |
| A substitute's copy whose owner was lost | At the removal | Left to eviction |

Moving a substitute's block when it is *no longer read* does not work: after a breaker closes, fallback reads keep a hot block
in use for exactly as long as clients would find it there. Puts stop as soon as the breakers close, so they are the signal.
Because the copy stays, a wrong guess costs bandwidth and no hit.

The last row came from the [independent check](independent-check.md): readers found such copies through a recent join's fallback, and missed when that ended.

Only a join, a loss or the node's own drain scans the store. The store lists its recent commits, and the rebalancer computes
their owners on its own thread, so a stable ring costs the data path one `Vec` push for each commit.

## Priority

Moves have their own share in the scheduler, which gets a grant only if no other share can take one. They count in no
client's forecast, in no demand figure and in no decision to shed writes. In the scheduler's model, with gets at 60% of
the link and moves filling the rest, the gets' p99 rises from 36.5 to 42.5 ms.

A first run showed 25 against 47 ms. The guess was that moves on idle threads fill the link's window while a client's
connection holds its one grant. A rule against that changed nothing (47.6 ms). The two runs had drawn different gets from
one random stream, and the p99 of 900 samples was a single burst. The rule was not kept.

## Results

Simulated (`tests/moves.rs`): 48 nodes at the peak, two restarts in 36 s, no host caches, nodes 40% full. The simulation's gets for
moves have 128 blocks instead of 8, because its stored blocks are tiny.

| | Undisturbed | Restarts |
|---|---|---|
| Missed blocks | 142,111 | 142,111 |
| Restore p99 | 51.9 ms | 54.1 ms |
| Successful writes | 100% | 100% |
| From SIGTERM to the exit, and from the start to readiness | | 10.5 to 11.1 s, and 3.3 to 4.1 s |

Real processes on loopback, one run each: 8 full nodes of 5,120 blocks of 4 KiB, `tellwick` at a sixth of the peak, all nodes
restarted in turn. A drain here removes an eighth of the memory. No run had a wrong hit.

| Clients | Hit rate undisturbed | With the restart | Successful writes |
|---|---|---|---|
| This release | 0.847 | 0.837 | 100% |
| 0.2.0, whose load ended before the last restart | 0.851 | 0.781 | 94.6% |

On `links` (1c03eb6), with 24 full nodes at their peak and seeds 1, 2 and 3, by the method of [recomputation.md](recomputation.md). No hit was wrong.
A dash replaces a value whose reference run had exhausted its machine.

| Operation | Recomputation on `tellwick`, GPU s | On `conversations` | p99 over the undisturbed | On `conversations` |
|---|---|---|---|---|
| Join | 1, -2, -4 | -1, 2, 5 | 1.40, 1.26, 1.38 | 1.25, 1.54, 1.58 |
| Leave | 4, 6, 11 | -, 0, -1 | 1.17, 1.22, 1.09 | -, 1.07, 1.21 |
| Rolling restart, at most 22 s a node | 98, 77, 81 | -, 22, 18 | 1.23, 1.33, 1.26 | -, 1.35, 1.31 |
| 24 to 27 nodes and back | The worst 5 s lost 0.001 of the hit rate | The same | **2.73**, 1.69, 1.78 | -, 1.68, 1.79 |
| Pause of 20 s | 243, 229, 227 | -, 184, 214 | | |

All writes succeeded during these planned changes. When three cut-off nodes returned empty, the worst 2 s were at most 0.015 below the hit rate before.

Each part alone, with the other disabled by an uncommitted edit, seeds 1 and 2:

| Recomputation, GPU s | Fallback only | Moves only | Both |
|---|---|---|---|
| Join | 245, 219 | 60, 36 | 1, -2 |
| Leave | 266, 232 | 30, 26 | 4, 6 |

Fallback alone only postpones the misses, because clients never store a fallback hit.

**48 nodes do not fit a machine with 8 cores.** A leave cost 2, 6 and 15 GPU seconds there, but from 48 to 54 nodes and back the CPUs were full for 5 to 15 s,
and the worst 5 s lost 0.13, 0.06 and 0.01. One rolling restart (c7f1a1f) kept the hit rate at 0.864 for 10 minutes. Then the CPUs reached 95% and stayed there, the hit rate was
0.33 to 0.84 for the remaining 11 minutes, and 745 calls were late. Misses cause stores, which take more CPU time, so such a state sustains itself.

On a machine with 32 cores, the same restart of 48 nodes (3dff431, one seed) cost 171 GPU seconds at 20 s a node. The hit rate was 0.862 before it and 0.865 during it, restore p99 stayed at 36 ms,
all writes succeeded and no call was late. The undisturbed baseline is from the machine with 8 cores, and other work kept the CPUs over 85% for 11 s.
From 48 to 54 nodes and back, on the otherwise idle machine with 32 cores, the worst 5 s of three seeds lost 0.000, 0.001 and 0.004 against such baselines. Restore p99 was 31 to 32 ms, against
28 to 30 ms before the join, and all writes succeeded.

The [independent check](independent-check.md#fourth-check) found 8 of 171,562 restores that lost blocks during planned changes. That is open.

On separate machines, 12 nodes with 32 KiB blocks restarted in 135 s, at a quarter of the peak (one run). The hit rate was about 0.86 before, during and after that, all
writes succeeded and no call was late.

A drain of 16 GiB of 2 MiB blocks to three nodes, behind a link of 25 Gbit/s on one machine, moved all 8,192 blocks in 5.8 s, where the link needs 5.5 s, and the node exited after 13.6 s.
Between virtual machines whose tunnel gave a client 390 MB/s, it reached 190 MB/s, and `--drain-timeout` ended it with half of the blocks moved.

## What failed

- **Clients of 0.2.0 do use a member of weight 0.** Their rule that a chain's runs avoid each other's nodes looks at a member's
  draw and not at its weight. In a ring of 8 they kept storing on the draining node, each such block restarted the grace period,
  and two drains took 37 and 51 s. Late commits now restart it only in the first 5 s, and a stop takes at most 12.4 s. Such
  clients still lose those runs while the node waits out its lease. In a large ring another member should nearly always
  outrank the draining one; that was not measured.
- **Every block of a drain was queued twice** if it was committed just before the ring change: once by the scan and once as a
  recent commit. Recent commits are now taken before the scan.
- **No random schedule detected a receiver that ignores the sender's lease,** in 5,000 seeds. A pause that outlasts the sender's
  lease also ends the receiver's, whose own check then hides the defect. It takes a get in the last second of the sender's
  lease and a short pause of the receiver, which is now a schedule of its own.
- **A cold start of 480 nodes opened a connection between every two of them,** because each joiner asked every member. A slow
  proxy before 30 of the nodes ran out of its 20,000 descriptors: pulls timed out and were repeated every second. A joiner now asks
  8 members, and the rest once one has a block for it, and the pause between attempts doubles. Members announce their blocks in
  any case, but a sample without blocks makes the joiner [ready early](bugs/ready-before-fill.md).

## Limits

- A node of 0.2.0 neither gives nor takes blocks. It closes the connection, and its share of a drain is lost.
- A ring change within 5 s of a join offers the joiner's blocks again. That costs metadata only, but counts as delivered twice.
