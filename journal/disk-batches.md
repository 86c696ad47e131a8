# What does a read from disk cost?

All disks here are virtual (ext4 on virtio), and all processors are AMD EPYC.

## Small blocks

Real nodes missed an amplification of 1.05 because they lacked CPU time and refused stores. With blocks of 8 KiB, a reader took 127 µs and 5.5 context switches
for each block, and half of its time was in the scheduler. Decryption took 1%. Each release of the tier's lock woke another reader, which then waited for the store's lock.

A batch of adjacent records now shares one call, one wake-up and one hold of each lock. A get queues all its reads in one hold, only one woken thread is pending at a time,
and an idle writer waits 2 ms for the rest of a store. These were measured only together, once, for 40 s on 4 cores of a shared host:

| | Reader, for each block | Writer | Stores refused | Amplification | Restore p99 |
|---|---|---|---|---|---|
| Before | 127 µs, 5.5 switches | 36 µs, 1.1 | 40% | 1.54 | 416 ms |
| After | 52 µs, 1.4 | 24 µs, 0.5 | 0 | 1.00 | 37 ms |

The full runs, on 5 idle cores each, refused no store and had 1.040, 1.049 and 1.059, where the same seeds had had 1.045, 1.060 and 1.078 on a busier host. What remains is the [policy's](disk-retention.md).

- A failed call is repeated for each record. Otherwise one bad sector would remove a whole batch, and its 8 errors would disable the drive.
- io_uring was not tried, because containers often forbid it and it would need these threads as a fallback.

## Blocks of 2 MiB

A block passes four times through the node's cores or the drive: the kernel zeroes a fresh page (the old one was sent by reference), the drive fills it, and the reader decrypts and hashes it.
In one profile of the node these took 5%, none, 16% and 5%. The rest is the scheduler, the unmapping and TCP.

| Node with 1 GiB on 4 idle cores | GB/s from disk | Over fio | CPU seconds a GB |
|---|---|---|---|
| 8 reads in flight, a 64th of the memory | 2.50, 2.52, 2.44 | 0.53, 0.53, 0.56 | 0.94 to 0.97 |
| **16, up to a 16th of a small memory** | 3.26, 3.14, 2.88 | 0.71, 0.68, 0.67 | 0.83 to 0.97 |
| 32 reads and threads | 3.02, 3.06, 3.22 | 0.64, 0.67, 0.71 | 0.84 to 0.92 |

The goal of 0.8 is missed. The node then uses 2.7 to 2.8 of its 4 cores, and more reads gain nothing. On another host it read 4.4 GB/s at 0.42 CPU seconds a GB, and the ratio was also 0.69.
There the drive's queue was empty in 3 of 9 samples. So the reads probably arrive in waves, from the client's window or from the virtual drive's completions; that was not determined.

## Memory hits

The p99 of restores from memory, in ms, in two runs on an idle host:

| Beside | p99 |
|---|---|
| Nothing | 12.8, 13.1; 16.5, 40.5 |
| A saturated drive of 0.4 GB/s | 13.1; 13.6 |
| The saturated virtual drive | 28.3; 58.9 |
| The same client, served from memory | 25.9; 58.9 |
| 0.4 GB/s of restores from a healthy drive | 18.7; 18.9 |
| The same requests, with a stalled drive | 31.1; 32.1 |
| The same, with a failing drive | 18.8; 15.3 |

A fast drive saturates the I/O threads, as hits from memory do. The stalled drive misses the goal of 1.2. Its queued requests all fail after 5 s, and their client then stores 8 prompts at once, which is the likely cause.
`SCHED_BATCH`, a longer time slice and a nice value of 10 for the tier's threads changed the median by under 10%, on a host that was too busy to compare the p99.

## A burst

Three prompts that fill 3/8 of the memory, with four requests each, took 220, 276 and 224 reads for 208 blocks. A block was evicted a sixteenth of the memory after its read, before a later duplicate asked for it.

| Protected after a read | Reads in the burst | Further reads in simulated steady traffic |
|---|---|---|
| Always a quarter of the memory | 208 | 5% on `agents`, 12 to 120% on `tellwick` |
| Always half | 208 | 7%, and 25 to 470% |
| **Since the drives were last idle, unless that is over half** | 208, 208, 208 | Not simulated, because reads take no time there. A short busy period changes nothing. |

A read's rank is now the block's position in its chain, which the index already had. A rank within the call would need a field in the protocol, and would not know which blocks are on disk either.
The price is that the last blocks of a long prompt wait for the first blocks of all others.

## The writers' memory

Each writer kept a buffer of the largest record, so a node of 1 GiB had 1.11 to 1.20 times its limits with blocks of 64 MiB. It now writes a page at a time, and has 0.995.
It pins the block and loads the key for each page, so a hung call still holds neither. Eviction spares such a block, or a slow drive would never finish one.
Buffers from the arena were rejected, because they would evict the blocks that wait for their write.

With blocks of 4 KiB the ratio stays 1.12. A tenth is the memory's own index, at 420 bytes a block, which is not charged to `--memory`.
