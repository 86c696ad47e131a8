# Moving a chain in its order

## Problem

Real models have blocks of 10 to 40 MiB, so the engine's own link is the bottleneck. A restore requested up to 512 MiB at once, and a store began all its runs at once.
All runs then advance together, and a deadline leaves the first blocks of each. A store of 128 blocks of 10 MiB over 6.25 Gbit/s committed 70 blocks in 1 s, with a prefix of 7.
An earlier remedy, [pacing](overload.md), began only after a restore had missed its deadline, lasted 3 s and did not know of other calls.

Restores that did fit were cut too. Nodes took the client's link for their own ([link statements](link-statements.md)), and the client counted a wait behind its own gets against the node.

## Design

Each call has a *frontier*, and only blocks before it may be transferred. One `Window` for each direction advances the frontiers. The bytes in flight are derived from the frontier and the
settled blocks, so no path can forget to return a grant. [Architecture](../docs/architecture.md#the-clients-link) has the rules.

The bound is a time, not a size. Order matters only at the deadline, so the time is a third of what remains. A cap of 50 ms keeps the queue short for other calls and for the stall timeout.
A call that fits the window is sent at once, as before, and pays no round trip.

The simulation's `chain_order.rs` gives what each part gains. A share is the prefix over what the link can carry in the timeout, on a clock that may be off by 4%.

| Variant | Result |
|---|---|
| All parts | Shares from 0.96, for blocks of 128 KiB to 40 MiB, 1 to 32 calls, and slices of 1 to 8 blocks |
| No window | 0.03 to 0.34 |
| A window that does not shrink towards the deadline | 0.39 to 0.95 |
| Calls in the order of their starts | A call of 107 ms beside a long one takes 362 ms instead of about 260 |
| No growth for blocks that the nodes already have | A new client confirms 24 of 128 present blocks in 1 s, with a round trip of 40 ms |
| No floor in runs | A store of 2.15 s with a round trip of 40 ms took 2.64 s. This was before stores counted both round trips. |

With real processes and `tc`, the store above has a prefix of 73 of 73 committed blocks. Eight prompts of 80 x 2 MiB over 25 Gbit/s are complete in 437 ms, where 46 to 64% arrived before.

## Wrong guesses

- **The rate of one round.** A block counts when it is complete. Two concurrent blocks of 40 MiB that ended 1 ms apart gave 21 GB/s on a link of 3.1, and the next call had a prefix of 7 instead of 74.
  A sample now spans two rounds, which bounds the error at about a factor of two.
- **A window of time alone** (reasoned, not measured). A run is on one node, so a window that is shorter than a run never uses two nodes, and measures one node's link for ever.
  The floor is one run more than the measured rate needs. Twice as many runs, plus four round trips, put over 200 ms into a deep queue, and the restore ended as `node_stalled`.
- **One round trip for a store.** It takes two, and with 80 ms a new client's window grew so slowly that a store of 2.1 s took 3.9 s.
- **A call's rank from its start time.** The stores of a slot ring all have their stream's start time, so a long stream would have outranked every later call.

- **A node's wait within the deadline's bound.** Other processes on the same link can cause that wait, so it seemed unsafe to add it on top. Capping it, and its weight in the rate, did not improve the shares of
  four clients, and `overload_ends_prefixes_early_and_the_cluster_recovers` failed.

## What stays

A connection still has a limit of reserved bytes, 4 MiB on a short round trip. Stores wait for it in the window's order. Reserved memory is idle, evicts other blocks early and keeps other writers from its keys,
and a window of 150 MB on one node would multiply all three.

After stalls of most nodes, a call asked about one run at a time. Behind a queue of 130 ms that took longer than the timeout. It now doubles its runs with each round trip, so at most
half of its requests are in vain. After a node's explicit rejection it stays serial.

## Cost

Against 67673e6, alternately, on 4 cores of a busy machine. The new build also has other changes.

| | Before | After |
|---|---|---|
| `links --systems kvfence-uncached --nodes 8 --loads 1`: p50, ms | 25, 24, 27 | 24, 23, 27 |
| p99, ms | 107, 74, 66 | 108, 67, 63 |
| `compare`, 2 MiB on loopback: restores, GB/s | 6.2, 7.0, 6.0 | 6.6, 6.3, 6.2 |
| Stores, GB/s | 5.0, 3.7, 5.5 | 4.5, 5.4, 3.5 |
| Client's CPU seconds for each GB stored | 0.35, 0.39, 0.36 | 0.38, 0.36, 0.36 |

The hit rates were equal. A new client's first call waits for its first blocks before it sends the rest.

### Where the link is not the bottleneck

`links --systems memcached,kvfence-uncached --warmup 10s --loads 1 --no-search`, scaled down, on 16 cores. The last column is a build whose window and limit for each node are infinite.
With the last two seeds it also sent no probes, and no get waited for an earlier block's location.

| Seed | memcached: p50, p99 in ms | kvfence | Without the window |
|---|---|---|---|
| 501 | 14, 33 | 22, 58 | 22, 59 |
| 502 | 15, 34 | 23, 59 | 23, 55 |
| 503 | 14, 33 | 21, 46 | 21, 47 |

So the window causes none of the gap. At a tenth of the load the medians are 13 and 15 ms, which points to the queueing of whole runs at the nodes.

With hundreds of waiting calls of small blocks, the search for a grant ran for every block and took 45% of a client's CPU time. After a search in vain, the next one now waits 4 µs for each call.

## Limit

Requests are never taken back. If the rate falls to less than a third, and two runs take longer than the timeout at the new rate, the first call afterwards has two runs advancing together.
With 40 MiB and a fall from 25 to 3.1 Gbit/s, its share is 0.21, and the next call's is over 0.85. Four clients with 40 MiB on 10 Gbit/s, of which one had measured the link alone, gave 0.69, 0.90 and 0.75 in three runs.

On a link of 4.9 MB/s to two nodes, with blocks of 40 KiB, four clients' stores gave 0.56 to 0.90. From the second repeat on, restores fell as low as 0.32. The window had 5 to 7 blocks in flight at the deadline,
yet the link stayed full for 300 ms more. That traffic is the payload of pings that test a [stated limit](link-statements.md), as [the independent check](link-check.md) found.

A lead, not built: begin with one run after an idle period, and bound the rate by the delivered blocks plus one for each busy connection. The present bound counts every block in flight, and so falls late.
