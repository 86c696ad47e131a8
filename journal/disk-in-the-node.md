# How does a node use its disk tier?

The log existed ([disk-log.md](disk-log.md)), but the store, the sessions and the handover knew only memory.

## One copy in two places

A copy is one commit of one key. It is in memory, in the tier, or in both with the same commit id, placement, age and first child. The store's index forwards each change
of a copy under its own lock, so no caller can forget the disk. A read only puts the copy back into that index; `begin_block` stays the only source of hits.

| Question | Chosen | Rejected |
|---|---|---|
| How does a handover name a copy that leaves memory while it is queued? | Store and tier derive the same 64-bit id from one seed | A handle with the key and namespace: 70 more bytes for each of millions of entries |
| Where does a block wait for its read? | Outside the scheduler. It gets a new transfer when it is in memory, so a get's blocks can come out of order. | In its transfer: memory hits behind it would wait for the drive |
| What if it is evicted again before it is sent? | It is read again, until the deadline | Pinning it: a slow client would hold memory |
| What if a block is evicted during its write? | The entry stays, unreadable until the write ends, and scans and ages see it | Cancelling: the head of a long queue is always the next victim, so a slow drive would write nothing |
| Receipts of copies on disk | None. A new scan offers them again, which costs no payload. | 17 more bytes in each entry |
| When is a joiner ready? | It asks the members' status for the revision of their memory's handover | A second revision in the heartbeats: a change of the membership protocol for a hint |
| A lookup on an unhealthy drive | A miss, because an engine schedules by it | Present, as for other probes: each load would then fail |
| The wait of a read | The bytes of lower ranks | The tenant's whole queue, which refuses a short request behind a long one that it would overtake |

An entry now has the whole placement and takes 240 bytes instead of 232.

## Wrong guesses

- **A moved block would be written before its eviction.** A drain of 128 blocks to a full node lost 23 to 32. Moves do not advance the eviction clock, so they have no protection by age,
  and a receiver whose write queue was long declined them. Eviction now spares unwritten blocks while they are at most a quarter of the memory, and blocks from disk wait for that room.
  Beyond a quarter nothing is spared, or a slow drive would displace the hot blocks.
- **Checking the write budget for each reservation is enough.** With budget for one block, the receiver reserved a whole get and wrote one of it. The check now counts the open reservations.
- **Blocks from memory can wait for the receiver's drive too.** A slow drive would then cost hits that a node without a disk keeps. Only those wait that memory declines.
- **A quota needs only to remove the oldest record.** A hot old block was then the victim of the next put, and written again at its next hit. Such a block is now refused.
- **A join ends within 90 s.** One of 600 random schedules did not: its joiner waited for its write budget, as designed. That showed that `/readyz` needs its own signal.

## Measurements

Release builds, one node with 2 threads on 2 cores, a virtual disk, and a machine with a load average of 60 to 100.
`kvfence-bench replay --workload tellwick --prefill --block-bytes 16KiB --clients 16 --prompts 300 --rate 20000 --duration 6s`, with all blocks in 1 GiB of memory, alternately:

| Node | CPU seconds |
|---|---|
| Before the tier | 2.11, 2.20, 1.95, 2.13 |
| Without `--disk` | 2.36, 2.13, 2.16, 2.15 |
| With `--disk`, which also wrote 40,000 records | 3.28, 3.03, 3.18 |

The first two ranges overlap, and the builds also differ in other changes.

With blocks of 2 MiB, 256 MiB of memory and 1,000 lookups a second, the node read 6.3 GB from its file, wrote 3.6 GB and sent 11.3 GB in 7.4 CPU seconds. It had 291 MB resident,
and no wrong hit or late call. The prefix hit rate was only 77%, after a prefill of several times the memory at full speed. No counter showed why, so `disk_dropped_blocks_total` was added.
At 500 lookups a second with a debug node, 803 blocks left memory before their write, and the amplification was 2.24. With 2 GiB of memory, 3 did, and it was 1.02. A store never waits
for a drive, so a preload must be paced, or fit into memory.

4,000 random schedules with slow, hanging, failing and full drives broke no invariant of the simulation.
