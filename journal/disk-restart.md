# When may a new epoch serve the disk of an old one?

**Problem.** An ended epoch dropped its disk. In a simulation of the design, a rolling restart of 48 nodes then added 0.27 to the day's amplification, against a limit of 0.01.
Keeping the disk is unsafe by default: a purge can return while the node is absent, and a restore of etcd can then remove that purge from the log.

**Decision.** A peer whose epoch covers the absence vouches for it, by the five rules of [docs/disk.md](../docs/disk.md#restarts-and-pauses). A restart and a pause share everything but the place of the index:
a checkpoint, or the process's memory.

| Choice | Rejected | Why |
|---|---|---|
| The key travels in the answer to the address check, which a node's removers send every 3 s | A request at SIGTERM, with an acknowledgement | A paused node sends none. The answer proves all that rule 1 needs: the checker's epoch began before an instant at which the node had a lease. |
| One random key for each epoch is the nonce of a pause and the key of a checkpoint | Two mechanisms | One model and one set of messages |
| The new epoch stays `Standby` until the import has ended | An import beside new writes | A store that has no block needs no merge of ages, placements or commit ids. An assertion states that. Duplicates on other nodes meet the imported age in their ordinary move. |
| The checkpoint is written after the lease | During the last lease | It is then only the serialized state of a pause. That adds the write to the absence: 1.6 s for 4 million entries. |
| A release does not erase the key | Erasure at the release | A lost reply would lose the disk, and up to 7 other peers keep the key for 30 s anyway. The model allows repeated imports. |
| The key is not wrapped under the cluster secret | Wrapping | It needs a member's credential, and whoever reads that connection also reads the blocks. A rotation of the secret would lose the key. |
| The peer returns an upper bound of the old clock: its reading at the deposit, plus 12/11 of the time since | The time for which the peer has held the key | See below |
| A node with a checkpoint prefaults with `MADV_POPULATE_WRITE` while it serves | Doing so at every start | An empty node gains nothing, and a node that starts next to it would count its memory as available. |

## Ages

The design took ages as of the deposit, and added the peer's measure of the time since. That is unsafe if the deposit is old, because the node's clock may be 4% fast and the peer's 4% slow:
a block that is written 10 minutes after the deposit would be 48 s too young. The upper bound errs the other way, by a tenth of the absence. The pause uses the same bound, although its process has a clock.
That corrects the ages after a freeze of the machine, which formerly did not matter because the blocks were dropped.

## Model

`restart_model.rs` has one node with three epochs, one peer with two, two purges, deposits in flight, lost records, leases that outlast any event, truncation, and repeated imports of one checkpoint.
It finds no purged hit in 2.4 million states with one restore or wipe, or in 8.3 million with two. Each of nine omitted conditions gives a counterexample of 8 to 13 steps. It assumes the purge guarantee of
`membership_model`, and has no ages; the simulation checks those. The first version kept the records of ended epochs, and did not finish in 3 minutes.

## Absence

With 16 GiB and 935,000 entries on 5 cores of a loaded machine, blocks were misses for 4.8 to 5.1 s: 1.4 s from the lease's end to the exit, 0.2 s to the join, and 3.3 to 3.6 s for the release and the import beside the prefault.
The first measurement saw no absence at all, because the drain moved exactly the blocks that it sampled.

## What stays open

- The goal of 15 s with 64 GiB and 4 million entries is not measured, and scaling the figure above leaves no margin. The import has one thread, and competes with the prefault for cores.
- A node that has imported its disk is `Standby` for a moment, and so offers its blocks to their current targets until it is `Transit`. That keeps the location invariant without a special case, and costs a few duplicates.
- A single node, or a restart of all nodes, starts empty. No process could tell it from a run with an undone purge.

## The absence at full size

With 64 GiB of memory and 4 million entries, on 32 idle AMD EPYC cores and a virtual disk, `measure_restart` gave an absence of 10.1, 9.3 and 8.4 s, and readiness after 14.8, 14.1 and 13.2 s.

## A rolling restart

`measure_disk_retention.py rolling-restart` restarted 48 real nodes in 804 s, at a twentieth of the peak, in real time, on 2 shared cores and a virtual disk. It has no drain, because one would move all of so small a disk.
All 48 kept their disks, and the run's amplification was 1.101 for 960 s, which adds 0.0011 to a day's. That is less than the design's simulated 0.007, which had other traffic; the difference was not explained.
An earlier run had 1.140 for 720 s, but its load ended before the last restarts.
