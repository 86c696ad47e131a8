# Admission to the host cache on its own thread

All figures are from 3 cores of a virtual machine whose load average was 40 to 130.

## Problem

On 32 cores, a filling host cache cut the restores of 2 MiB blocks to 0.55 to 0.75 of their rate. I/O threads wrote each admitted block to one tmpfs file.

**Cause.** A write holds the file's lock. In three runs of `pwrite` with pieces of 256 KiB:

| Writers | GB/s | CPU s/GB |
|---|---|---|
| One thread | 3.0-3.2 | 0.30-0.33 |
| Three threads, one file | 2.9-3.1 | 0.54-0.60 |
| Three threads, three files | 7.1-7.7 | 0.31-0.37 |

So once restores admit more than one thread can write, all I/O threads queue for that lock, with all their sockets. Two I/O threads rarely get there:
in a profile, admission was 2.5% of the CPU time, and 22 of 47,000 context switches waited for a lock. **These cores can neither show the fault in `compare` nor confirm its end.**

## Options

| Option | Outcome |
|---|---|
| Several files for the data | Not built. A restore would still wait for other processes and for growth. |
| A writer at idle priority | Not built. It would hold the file's lock without a core, and delay erasure. |
| Copying from the caller's buffer later | The caller owns it by then. |
| **A private buffer, and the cache's thread writes** | One more copy for each admitted block. A test counts the writes of a restore's thread: none. |

The extra copy makes an admission dearer, so its share of the CPU time is limited, and blocks over the limit are refused before they are copied. A fixed 32nd of the cores
would also slow an idle machine with few cores. The thread therefore yields after each batch, and takes a quarter if nobody used its core.

| Two client cores, three seeds | Client CPU s/GB | GB/s |
|---|---|---|
| No host cache | 0.310, 0.304, 0.330 | 3.1, 5.6, 3.1 |
| 512 MiB, before | 0.356, 0.351, 0.344 | 4.2, 4.4, 4.7 |
| 512 MiB, after | 0.346, 0.382, 0.347 | 4.8, 2.4, 3.9 |
| 4 GiB and filling, after | 0.361, 0.337, 0.329 | 3.6, 2.9, 4.7 |

**Cost.** A process whose few cores are all busy fills its cache slowly. Before, the 4 GiB were full within the warm-up and the nodes' CPU time fell by 80%; now it falls by 15% in that step.
In `links --nodes 4`, with two seeds, host caches served 0.90 and 0.86 of `tellwick`, as before, and 0.70 and 0.68 of `sticky-conversations`, against 0.72 and 0.70. Prefix hit rates were equal.

## System calls of a cached small block

| Call | Before | Now |
|---|---|---|
| Check for a copy | Bucket and record | The same, and the record is remembered |
| Find the copy | Bucket and record | None |
| Read it | Data and record | Data, which its digest verifies |
| Record the hit | A read and a write | None, unless it changes the record by an eighth or the record is 10 s old. The cache's thread then does both. |
| Detect a fork | `getpid` in each step | A counter that `pthread_atfork` raises |
| Prepare the caller's page | `mincore` | One for each run of blocks and huge page |

A test counts the three reads. The CPU time of finding and reading 32 KiB did not fall (13.4 and 15.4 µs before, 14.6 and 15.5 after): the digest and the namespace's hash cost
what the reread and `getpid` did. The saved lookup and write are not in that figure, and were not timed.

## On 32 idle cores

`kvfence-bench compare --system kvfence --measure read --host-cache SIZE`, with blocks of 2 MiB on AMD EPYC cores. Each cell has three seeds, as a ratio to the same build without a cache (45 to 50 GB/s).
The first two rows alternated, with steps of 1.5 s. The others are from another machine, with steps of 3 s.

| | 2 GiB | 16 GiB, still filling | p99 at 20 GB/s with 2 GiB, ms (32 to 52 without a cache) |
|---|---|---|---|
| Before | 0.83, 0.50, 0.59 | 0.52, 0.45, 0.72 | 55, 754, 823 |
| Now | 0.88, 0.89, 0.89 | 0.86, 0.86, 0.87 | 50, 55, 69 |
| Now, longer steps | 0.98, 1.00, 0.87 | 0.95, 0.96, 0.90 | |
| A 128th of the cores instead of a 32nd | 0.92, 1.01, 0.95 | 0.95, 0.96, 0.95 | |
| A 4,096th, which admits almost nothing | 0.97, 1.03, 1.00 | 1.00, 1.03, 1.03 | |

The collapse is gone, and the goal of 0.95 is missed in the worst seed. The last row shows that admission causes the rest, and not the lookups. A 128th gains less than the noise between two runs
without a cache (up to 10%), and would fill the cache of a small busy process four times more slowly, so the share stays.
