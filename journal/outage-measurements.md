# Serving through an outage by default: the model, and the measurements on etcd

## Problem

[outage-default.md](outage-default.md) kept a default that stops all hits 5.5 s into an outage of etcd, because no design kept
every promise. The control plane of protocol 3 gives up two of them: a purge can return late, and a node that a wipe or restore hides
can serve until its outage limit. This entry checks that the remaining promises hold, and what an outage now costs.

## The model

`tools/kvfence-simulation/tests/membership_model` has three nodes, one purge, one snapshot, and up to two wipes and restores.
T is 2 ticks, and the outage limit L is 0, 4 or 5. It exempts no epoch. It replaces `outage_model.rs` and `restore_model.rs`, which
described history ids, and the wipe and the departures of `model.rs`. That file still covers delayed messages and the real quorum functions.

| Configuration | States |
|---|---|
| No promises, two resets | 283,482 |
| An old node serves on promises | 284,051 |
| A joiner serves on promises | 814,461 and 725,417 |
| A change of removers, with a lost reply | 275,150 |
| The same, and a stopping remover's tombstone counts as its vote | 790,331 |
| Lost members, and removal by two votes | 2,620,273 |
| State from before a purge | 831,867 |
| Differing outage limits | 284,051 and 725,417 |

None breaks fencing or a purge, and each of 29 weakenings has a counterexample. Four larger configurations, of 2.2 to 8.7 million
states, passed once and are too slow for the tests. The model omits drift, secrets, a second snapshot, and the member states,
which change neither leases nor purges.

Extending it changed two rules:

- **The ring's largest outage limit must never fall.** My first version took the maximum over the current records. Then: take a snapshot
  with A (5m), let B (5m) join, restore, remove A, and let C (0s) join. C completes a purge while the hidden B serves. The store now
  keeps the largest limit that any member has had. If the snapshot predates the first node with a larger limit, C has the inputs of a ring
  that never had one, so no rule helps. `purge_needs_the_largest_outage_limit_to_be_in_the_restored_snapshot` shows that run.
- **A joiner must be able to use promises before it takes blocks.** The design let it use none for T. An outage directly after a
  first start would then have emptied every node.

  | Option | Cost |
  |---|---|
  | Keep the rule | Blocks are lost in an outage within 6.5 s of a join |
  | Stay in standby for T | Each join and each step of a rolling restart takes 6.5 s longer |
  | Retire a replaced remover list once every member reports a later acknowledged heartbeat (chosen) | One more rule |

  A restore of the old list then outdates every member's record. The model has a counterexample if the rule ignores one member.

## Outages of 2 minutes

`tools/measurements/measure_etcd_outage.py` runs five clusters at once, each with three members of etcd 3.4.23 and four nodes with default flags.
All get the same requests: `tellwick` at scale 0.1 for 165 s, with blocks of 4 KiB and 12 ms of computation for each missed block.
They shared four cores of a busy Intel Xeon virtual machine. No run had a wrong hit or a deadline violation.

| etcd, for 120 s | Epochs kept | Blocks at the end | Prefix hit rate | GPU seconds |
|---|---|---|---|---|
| Running | 4 | 81,806 | 0.866 | 793 |
| Paused | 4 | 81,806 | 0.866 | 793 |
| Two members killed | 4 | 81,806 | 0.866 | 793 |
| All members killed and restarted | 4 | 81,806 | 0.866 | 793 |
| Paused, and one node is paused for 20 s | 3 | 93,528 | 0.836 | 968 |

A probe got 17 hits from that node before its pause. It got none under the old epoch afterwards, also for requests that it had
begun during the pause. The node cannot rejoin until etcd returns, so its substitutes hold its share for the rest of the outage.

A second run, on a later build, gave the same figures, apart from 93,520 blocks in the last row.

A purge in a new ring on etcd announced 290 s and returned after 294 s. Under `kvfence up`, where no node can be hidden, one took 9.3 s.

## The load on etcd

These are the bytes that one etcd member sent, from `etcd_network_client_grpc_sent_bytes_total`, in one run each. A join's figure
is the excess over 15 s.

| Nodes | Idle, protocol 2 | Idle, protocol 3 | One join, protocol 2 | One join, protocol 3 |
|---|---|---|---|---|
| 24 | 29 kB/s | 56 kB/s | 0.20 MB | 0.87 MB |
| 48 | 58 kB/s | 113 kB/s | 0.42 MB | 1.4 MB |
| 96 | 117 kB/s | 225 kB/s | 1.1 MB | 2.2 MB |
| 192 | 235 kB/s | 450 kB/s | 3.6 MB | 4.0 MB |

A join now has three ring changes, but each node reads only the modified keys, so its cost is linear. I expected a gain at 48 nodes;
the two meet only at about 200. A joiner was ready after 1.1 to 2.4 s, against 0.5 to 1.7 s.

Compaction used to run every 1,024 revisions, which is once a second with 1,000 nodes. The interval is now the next power of two above
64 revisions for each member. Powers of two let nodes with different rings agree on the multiples without an election.

## What the transport kept

Standby connections also told the client how many members etcd has, which it needs to get past a paused member behind one proxy address.
It now lists the members once after each reconnection. A gRPC proxy is accepted, because no rule rests on a connection's lifetime any more.
