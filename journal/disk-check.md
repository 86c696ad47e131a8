# An independent check of the disk tier and the host cache

A model that wrote none of the code recorded every call of Python clients on real nodes and etcd, and checked the record against the manual's promises. It first planted a violation of each of
these, and the checker reported all: exact bytes, no purged hit, no expired hit, no hit of an ended epoch, no false `not_found`, no late call, and no plaintext in a disk file or checkpoint.

26 scenarios passed on 9ba070b6, with 285,545 calls and 775,897 hits. They cover kills, pauses, partitions, joins, drains, purges and expiry during an absence, copied and damaged files, reboots with another
clock, and wipes and restores of etcd. Slow, full and stalled drives were injected with strace. No run had several drives or TLS. The tester corrected four of its own scenarios after they failed.

## Faults found and fixed

- A forked child kept the blocks that waited for the host cache, also after a purge.
- The checkpoint of a deleted disk file was imported, and kept the drive out of use.
- The default write limit left a new disk 6% full, and lost 239 of a preload's 1,024 blocks.

## Figures

From 561acd9, on three cores of a machine with a load average over 100 and a virtual disk. Each alternated with its baseline.

| Measure and goal | Result |
|---|---|
| Restores of 2 MiB from disk, over fio: 0.8 | 1.13, 1.12, 0.68, 0.88 |
| The same over extstore: 1.5 | 1.13, 0.99, 1.04, 1.18, at 0.67 to 0.76 CPU seconds a GB against 0.91 to 1.05 |
| Memory hits' p99 over the usual: 1.2 | Drive and CPUs saturated: 1.83, 1.29, 2.01. A slow drive saturated: 0.93, 1.30, 1.02. Stalled for 30 s: 1.07. Failing: 1.32. The usual p99 varied from 4.1 to 7.4 ms. |
| A burst reads each block once | Yes with 256 KiB. With 2 MiB and three eighths of the memory, 216 and 334 reads for 216 blocks. |
| Memory over its limits: 1.10 | 0.99 with blocks of 2 MiB, 1.02 with 32 KiB, 1.08 and 1.12 with 4 KiB, and 1.20 with 64 MiB on a node of 1 GiB |

## Leads

- A block that was read from disk is protected only until a sixteenth of the memory has been inserted, which probably causes the second reads.
- A read's rank is its index in its get, not in the prompt, so a burst with `allow_holes=True` reads later runs before the first.
- A preload at over 2 GB/s outran the drive, and lost 10 to 17% of its blocks.
- A process with one core needs 32 s to fill 384 MiB of host cache with blocks of 32 KiB, and 7 s with 2 MiB.

On b847eab1, 16 of the scenarios ran again, and 15 passed. In `cache_isolation`, one of 1,899 samples of `du` was 332 KiB above the host cache's 24 MiB, where the check allows 64 KiB.
`du` reads the files one after another, so it may have counted memory that moved between two of them. Reading later found [a real cause](bugs/host-cache-huge-page-size.md).
