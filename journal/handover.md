# The handover of blocks

This is the node's side of [the rule of location](block-location.md). The transfer itself, its safety checks and its priority are those of [moves.md](moves.md).

## Problem

In 78f19f5 a node accepted any block, and timers stood for the fact that a move had ended: a grace period of 2 s, a propagation time of 5 s, an idle time of 20 s
and a fill timeout of 60 s. A join whose moves took over a minute hid 247 of 1,500 confirmed blocks. Readiness came from a sample of 8 members. A maximum age made
every node check every write. The sender and the receiver had 833 lines, five mutexes and no stated invariant, and the ages had 935 lines more.

## Invariant

`handed_over = R` means: each copy and each open reservation of the node was accepted by it as a target of a ring no older than R, or is on a target of R, or has a
receipt from a node that was a target in its own ring, which was no older than R.

A member stops being a candidate only when a joiner becomes active, and that waits for `handed_over` of all members. Each receipt passes the duty for a copy to a node
with a ring at least as new, so the duty cannot go round in a circle.

| Race | What closes it |
|---|---|
| The ring changes between the target check and the reservation | The store's ring is under the store's lock, and the check is repeated there. `TargetCheck` has no other constructor, and no claim exists without one. |
| A reservation from an older ring commits after the scan | One hold of that lock returns the new copies and the open older reservations. A commit leaves the second list as it enters the first. |
| A scan deletes a copy that the node has confirmed again under a newer ring | The deletion repeats the candidate check under the lock |
| A receipt arrives after its copy got another placement, or after a newer scan | A handle includes the placement, and a scan drops the open offers |
| A reply lacks a deleted copy, and carries the older ring version | The replies get the ring before the store does |
| The receiver has read a purge that it has not applied | It postpones the offer |

## Decisions

**A receipt lasts for one set of targets, not for one member revision.** The design said one revision. A registration, a promotion to active and the first step of a
drain change no target, and they are two of three ring changes. They now need no scan and no offer, and `handed_over` follows them at once. A receipt on a later
target lasts even longer, until the first target changes, because no reader depends on it. After a join, each previous owner is such a target.

**Scans are limited by the store's size.** The next scan waits for 5 µs for each block. Meanwhile the previous one can complete, and report its own revision.
Scans of 200,000 blocks, three runs on one core of a busy machine, at `opt-level = 1`:

| Members | Runs of 8 | Runs of 1 | The `set_ring` hook |
|---|---|---|---|
| 48 | 39 to 64 ms | 179 to 233 ms | 5 to 7 µs |
| 480 | 70 to 84 ms | 480 to 598 ms | 13 to 19 µs |

So scans take under a tenth of a core with runs of 8, however often the ring changes. An empty node scans nothing, does not rank the ring, and opens no connection.

**The receipts are in the store, so a scan is correct at any time.** That one mechanism also handles a failed target (scan again without it), a receiver that is no
target in its newer ring, and a queue that fills with evicted copies. The alternative was to move entries between queues, with a rule for each of these cases.

**A joiner waits for all blocks of which it is the first target.** The model waits only for copies whose node is no target at all. But the previous owner usually stays
the second target, so a joiner would have been ready while empty. For the same reason, only a drain skips a joiner that fails. Otherwise a node with wrong TLS settings
would become ready without its blocks, and a rolling restart would continue until no node could take any. That let one member keep all joiners unready, so [the joiner now makes that decision](bugs/one-member-stops-joins.md).

**The receiver decides only under a ring that is no older than the offer's.** The model does not need this, and 300 histories without it had no violation. It stays,
because it makes the argument above an induction, and costs one repeated request. [An overdue drain](bugs/drain-beside-old-rings.md) is the exception.

**A receipt has an age only if the receiver's copy is older.** The sender can only count an age from its offer. If every receipt had one, each move would add its own
duration to the sender's copy.

**A substitute announces its copies every 2 s, or at once with a maximum age.** Each announcement and each pull opens a connection, to a node that clients have just found slow.
The first version had only the interval. The scenario `failover` then found 345 duplicates that outlived their first copy, because that expired before the offer.
With the prompt announcement, one run still had 23. Those come from split runs: the two copies have different anchors, so each is on its first target and neither is offered, and the writer was cut off from the
older one. With splits disabled for such tenants, three runs had none. That was not kept, because without splits one node takes 5.9 times the mean of the writes in the design's model. The manual states the case.

**Moves in flight do not count against gets.** A substitute's moves to a target with a round trip of 100 ms held the link's window. In the simulation's test of a slow node, settled restore p99 on four seeds
was 136, 140, 176 and 218 ms with that, and 93, 102, 145 and 130 ms without it.

**A drain that is short of time refuses reads.** Reads have priority over moves, and [took the link from a slow drain](bugs/misses-during-slow-drain.md). The node now refuses them while its
remaining blocks need more than half of the link's measured rate to move within 80% of the timeout. Only a unit test covers this rule here.

**A receipt says that a block is purged.** The grace period had also let a draining node apply a purge before it counted its lost blocks. Removing it brought
[that false warning](bugs/drain-logs-purged-blocks-as-lost.md) back, until the receipt named the cause.

## Evidence

`handover/tests/random_histories.rs` runs the real stores and handovers through joins, drains, crashes, lost members, old rings, evictions, and puts and exchanges that wait for any
number of steps. After each step, no confirmed block may be absent from all candidates of any member's ring. 3,000 histories with 155 million such checks, 114,731 moved blocks and
52,914 departures had no violation. It does not run the membership machine; the simulation does.

| Removed rule | First failing seed of 300 | Other tests that fail |
|---|---|---|
| Older reservations delay the handover | 6 | 2 |
| A displaced copy's receipt ends with its targets | 19 | 1 |
| Late commits are queued | 2 | 2 |
| `NotTarget` is no receipt | 35 | 1 |
| A displaced copy needs a receipt | 0 | 12 |
| Only a node that is no candidate deletes | 0 | 25 |
| A duplicate put replaces a placement of which the node is no target | None | 1 |
| The receiver's ring is no older | None | 1 |

With real processes, the join whose moves take about 100 s now had no failure in 7 rounds of 1,500 lookups (one run).

In the simulation of 12 nodes at their peak (`tests/moves.rs`), two restarts missed no further block, and restore p99 was 54.4 ms against 53.5 ms. A node exited 8.8 to 9.0 s after its
signal, and was ready 4.8 to 6.4 s after its start.

## Costs

- The second hash adds 8 bytes to a block, and 16 to its allocation. The index takes 403 bytes for each block.
- After a join, the previous owners keep their copies until they need the memory. `kvfence_blocks` and a purge count both copies.

## No node can know that clients cannot reach it

Take a joiner that the members reach at its advertised address. In run A, a firewall drops all clients' packets to it. In run B there is no firewall, and no client sends a request during
the join. The joiner, the members and the membership store get the same messages in both runs: in A, a client that is idle sends nothing either. In B the joiner must become ready, or an idle cluster could
neither start nor restart. So it becomes ready in A, and a client that calls later cannot reach it.

That client gets no `not_found`, because a candidate has failed. It still hits on the previous owner, until that evicts its copy.

The same holds for a ring's only member. In run A its advertised address is wrong. In run B the address is right, but a NAT keeps the node from connecting to it, and no client has come yet. The node gets the
same messages, and must be ready in B. A client that reaches it at a seed address changes nothing, because that client has not yet used the advertised one. The runs differ only once members check the address,
and then the node leaves the ring.
