# Moves between nodes with disks

## Problem

[The handover](handover.md) was designed for memory. A receiver confirmed a block at its commit, a drive's stall gave a final `Declined`, and a record kept no receipt. Independent testers (models) lost
blocks that way in joins, drains and rolling restarts, and the drain's log reported success. The simulation had no check for a lost block, and exempted every miss while a drive lost one.

## Invariant

A node deletes a record for a move only after a target has written the block or has refused it for capacity, or after a stated timeout.

`handover/tests/disk_histories.rs` checks it on the real stores, tiers and handovers: 2 to 8 nodes with 1 to 4 drives go through joins, drains, restarts and absences, beside replicas and slow or stalled drives.
Once the ring has settled and all memory is emptied, every block must be on a candidate. With quotas, read errors and dead drives, a drain's count must cover its losses.
In b35266e9 both checks fail, the first with seed 0. Now 600 seeds of each pass.

## Decisions

**The receiver reports its state, and the sender decides.** The first design had one new decision, for blocks with a record at the sender. An offer does not say that, so it would have needed a second format.
`Unwritten` and `Later` mean `Held` and `Declined` to a sender without a record, or of 0.4.0. `Written` is separate from `Held` because a copy in a receiver's memory must not make a record a duplicate.

**Nothing is pinned, and no receipt waits.** A block that the receiver drops before its write is fetched again. The price is a second offer, without payload, for most blocks.

**Each drive has two queues:** the blocks to fetch, and those that wait for the receiver's write. The next offer comes from the queue that has used the least time, and a queue pauses for 0.1 to 0.8 s after a
receipt without progress. The design also asked for a check of the drive's health. The pause makes that unnecessary, and duplicates on a stalled drive still get their receipts and ages.

**A drain passes single entries to the next target.** Marking the receiver as failed would have needed a scan, and a rule for its return.

**A sparse segment goes first, and no other is compacted.** Under the write limit, copies [raised the amplification](disk-log.md#admission-and-reclamation). So a tier that evicts copies only from the upper half of its budget.
One that has never evicted uses all of it, because the moves that need the room have just spent the upper half.

**A move does not cause a disk's first eviction.** Dropping duplicates is not enough: with three disks that are 70% full, one drain needs 105% of the other two, and the node cannot know that it will return.

| Option | Rolling restart of disks with room for all blocks | Removal of a node from disks that evict |
|---|---|---|
| Moves evict the oldest records, as before | Loses those records | Keeps the most recent blocks |
| Moves never evict | Loses nothing | Loses all of the node's blocks on disk |
| **Moves evict once stores have** | Loses nothing | Keeps the most recent blocks |

The cost: if a node leaves for good, and a receiver fills before its first eviction, the leaver's oldest blocks are lost instead of the receiver's. They are then in the log.
The count of evictions starts at zero in each process, so a restarted node is in that state until its stores evict again.

**Nor does it bring that eviction forward.** Stores that fill such a disk displace the unused moved records first ([bug](bugs/stores-after-moves-evict-sole-copies.md)).

**The drain counts copies, not decisions.** A scan repeats offers, and a purge ends a loss. The count is the unconfirmed copies that exist at the end, plus those that eviction or a failed read has removed since the
node stopped taking blocks. The tier keeps its part as a running total, so the exit waits for no scan of the index.

**Each joiner has its own hour.** A dead drive now holds a join until the timeout, and one deadline for all would have given a later joiner only the rest of it.

## Measurements

Real processes on 4 cores of a busy machine, with files in tmpfs. The times are from alternating runs of b35266e9 and this change.

| Measure | Before | After |
|---|---|---|
| Drain of 192,325 records of 4 KiB to one node | 6.3, 9.1 and 10.3 s | 11.2, 12.6 and 11.6 s |
| Drain of 444 records of 2 MiB | 1.35, 1.30 and 1.34 s | 1.18, 1.47 and 1.58 s |
| `measure_disk index`, 2 million entries: writes | 7.3 to 7.6 s | 7.6 to 7.7 s |
| Their import | 1.6 to 1.8 s | 1.8 to 2.0 s |
| Their erasure after a purge | 0.8 to 1.1 s | 0.9 to 1.1 s |
| Simulated amplification of `agents` with the write limit, seed 401 | 1.046 | 1.046 |

Three nodes went from 0.4.0 to this change one at a time, kept their disks, and lost none of 5,600 blocks. Under 200 s of load with overlapping restarts and replacements, none of 49,290 confirmed blocks was lost.
Not measured: the amplification with a maximum age, and a real drive.

## Costs

- A drain of small blocks takes 1.1 to 1.8 times as long, probably for the second offers, so fewer of them move within a timeout.
- A drive that stays out of use holds a drain for all of `--drain-timeout`, and a joiner in `transit`, though ready, for 60 minutes. Before, its blocks were declined at once.
- Blocks that a receiver has in memory but has not written count as lost in a drain that times out.
- An imported copy of which the node is no candidate is `not_found` until it has moved. The simulation's check `MisplacedCopy` allows exactly those copies until the ring has settled, and then checks that they have moved.
  `FalseMiss` also exempts a copy of the same key that another node commits during the call. Its first version exempted every copy of that key, which a reviewer (a model) found too weak.
- The protocol has three more decisions, behind a capability. No stored format has changed.
