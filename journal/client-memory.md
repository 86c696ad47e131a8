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
