# Resident memory of a client

The third [independent check](independent-check.md) found that a client's resident memory kept growing while its heap stayed flat.
Its rule allows 10% and 8 MiB from the second quarter of a run to the last.

## Reproduction

A Rust program with four calling threads made about 170 restores a second: blocking, with callbacks, cancelled, and some with
timeouts under 3 ms. It stored what it missed. Blocks had 4 KiB to 2 MiB, the prompts shifted, and the host cache had 512 MiB. About
every 3 s, one of 16 nodes on loopback was paused, or stopped and replaced. The machine had 32 cores and a load average of 30 to 100.

The table has the median anonymous resident memory in MiB, without the callers' buffers, of one run each. The heap was flat in all.

| Client | I/O threads | Duration | Second quarter | Last quarter | Growth | glibc arenas |
|---|---|---|---|---|---|---|
| 0.2.0 | 8 | 1,500 s | 48.0 | 69.3 | 21.3 | 104 |
| 0.2.0 | 32 | 1,500 s | 63.8 | 103.1 | 39.3 | 130 |
| Fixed threads | 8 | 1,500 s | 11.3 | 12.1 | 0.8 | 20 |
| Fixed threads | 32 | 1,500 s | 26.4 | 30.9 | 4.5 | 44 |
| And rechecks in bursts 2 ms apart | 8 | 1,200 s | 12.6 | 15.2 | 2.6 | 20 |
| And rechecks in bursts 2 ms apart | 32 | 1,200 s | 19.5 | 22.7 | 3.2 | 44 |
| The same with the host cache without a mapping | 8 | 600 s | 12.1 | 13.4 | 1.3 | 19 |
| The same with the host cache without a mapping | 32 | 600 s | 23.7 | 26.9 | 3.2 | 44 |
| **And bursts 12 ms apart** | 8 | 660 s | 14.3 | 15.2 | 0.9 | 20 |
| **And bursts 12 ms apart** | 32 | 660 s | 24.8 | 26.9 | 2.1 | 44 |

The last two rows grew by 6% and 8%, in runs shorter than the check's. With 32 threads, memory was still rising slowly at the end.

## Cause

Callbacks, ring changes and the host cache's rechecks ran on tokio's blocking pool, which starts a thread whenever none is idle.
Each burst started more threads, and glibc gave each an arena. A round of rechecks allocates about 2 MiB, ran on any of those
threads, and left that much in its arena. With a smaller workload, 0.2.0 grew from 18.8 to 29.2 MiB, and with `MALLOC_ARENA_MAX=1`
from 9.1 to 10.6.

Scans of the host cache now have one thread. Callbacks share one, and get another only when one blocks. That is nearly all of the gain.

What remains is the sum of each thread's peak. A round's requests and answers were the suspected largest peak of an I/O thread, so a
round is now sent in bursts of 512 blocks. The evidence for that step is weak: at 2 ms it helped with 32 threads and not with 8, and
the last two pairs of rows differ by little more than single runs do.

## Options that were not taken

| Option | Why not |
|---|---|
| `mallopt`, `malloc_trim`, `MALLOC_ARENA_MAX` | They act on the whole host process. |
| An allocator of our own | A Rust library cannot choose one, so it would help only Python. |
| One callback thread and no more | A callback that blocks would stop all others. |

## Memory that followed the host cache's size

The fourth check's rule on the heap (10% and 0.5 MiB) failed in 3 of 4 local runs, only on hosts with the default host cache.
That workload has blocks of 1 KiB, so its caches have tens of thousands of slots. The runs above had missed it. Four structures in each process were the cause.

| Structure | Size before | Now |
|---|---|---|
| The order of victims | A priority and a tree entry for each slot | Three bits for each slot, and one lower bound for 64 slots. A search reads the records of the group with the lowest bound. |
| The policy's margin | A sorted vector of all slots, in each sweep | At most 2,048 samples at equal distances in bytes |
| A round of rechecks | A random sample of up to 32,768 blocks, in three collections | An iterator over all due copies, grouped by node 2,048 at a time |
| A file's refused blocks | A map that kept its largest capacity | Freed in each round of allocation |

`tests/heap.rs` of the host cache measures the peak heap of attaching to a full cache, sweeping it and listing its rechecks, with a counting allocator.

| Version | About 3,600 copies | About 59,000 copies | For each further copy |
|---|---|---|---|
| Before | 2,783 kB | 8,177 kB | 98 bytes |
| Before, without the sample of rechecks | 316 kB | 4,391 kB | 74 bytes |
| Now | 91 kB | 146 kB | 1 byte |

The check's local run has 300 s, 6 nodes and 3 client hosts. Each row is one run with seed 7, on a shared machine. The second had a client with the
development profile, and other changes lie between the two builds. Sizes are in MiB.

| Version | Largest heap growth | Largest resident growth | Resident memory at the end, default cache | Rule on growth |
|---|---|---|---|---|
| Before | 1.76 | 3.32 | 11.3 to 14.2 | Violated by 10 clients |
| Now | 0.32 | 1.26 | 3.7 to 5.2 | Held |

The heap still rose by about 0.3 MiB from the second quarter to the last, also in clients without a host cache. That cause is not known.

One byte for each slot remains, so about 1 MiB for a file with the most slots, 2^20. A round with more than 2,048 due copies now asks a node once for each batch.
These options would have removed the last byte. Neither was measured.

| Option | Why not |
|---|---|
| A fixed number of the lowest slots, refilled by each sweep | It limits the replacements between two sweeps, and the free slots that a file keeps ready. |
| A fixed number of groups | A search in a large file would read thousands of records on an I/O thread. |
