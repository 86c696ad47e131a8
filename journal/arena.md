# The arena

## Problem

One node holds blocks of 1 byte to 64 MiB under a hard limit, and the mix changes when a model is rolled out.
Each whole 2 MiB of a block must also be an aligned huge page of its own, so that a send can hand pages to the
kernel without exposing a neighbour. A large block therefore needs *whole* free pages, while eviction frees small
blocks in an order that has nothing to do with their addresses.

## Options

| Option | Result |
|---|---|
| One extent size | Not built. 2 MiB extents waste 97% on 64 KiB blocks; small extents give up whole pages. |
| Slabs by power-of-two class, a tail split by its binary digits | Not built. Each class holds a partly used page, so one 100,001-byte block takes several pages and a small node cannot store it. |
| Free ranges in shared pages; evict in policy order until a page is free | Measured below as "without". |
| Evict all blocks of the victim's page | Not built. It evicts the right number of bytes but ignores the policy for 31 of 32 blocks of 64 KiB, and one lost leading block ends a prefix. |
| Free ranges in shared pages; evict the lacking bytes, then compact | Chosen. Measured below as "with". |

A block is its whole pages and a tail. The tail takes the best-fitting free range, or is split over the largest
ones, so it fits whenever enough bytes are free. If bytes suffice but pages are lacking, the store moves the
extents of the emptiest shared page into the others' free ranges. It moves only committed blocks that no reader has
pinned (`Arc::get_mut`), tries 16 pages, and otherwise evicts one more block.

## Measurements

A single-threaded program on the store alone: 1 GiB arena, LRU, release build, one run each on a shared 32-core
machine, so times are indicative. "Without" sets `MAX_COMPACTION_CANDIDATES` to 0 and lifts the attempt limit.

The arena is filled with small blocks, which are read in random order. Then 64 MiB of large blocks are stored.

| Small, then large | Evicted without | Evicted with | Longest reserve without | Longest reserve with |
|---|---|---|---|---|
| 64 KiB, 2 MiB | 937 MiB | 64 MiB | 35 ms | 0.6 ms |
| 64 KiB, 64 MiB | 940 MiB | 64 MiB | 36 ms | 10 ms |
| 4 KiB, 2 MiB | 1,018 MiB | 64 MiB | 1,761 ms | 3 ms |
| 4 KiB, 64 MiB | 1,018 MiB | 64 MiB | 1,777 ms | 113 ms |

A steady mix: 8 GiB of puts with uniformly chosen sizes, and three reads of recent blocks after each.

| Sizes | Committed share without | With | Pages compacted | Reserve p50, p99 with |
|---|---|---|---|---|
| 64 KiB, 2 MiB | 99.6% | 99.9% | 98 in 7,827 puts | 1.5 µs, 16 µs |
| 7 sizes from 1,000 bytes to 32 MiB | 97.6% | 98.7% | 128 in 1,411 puts | 4.7 µs, 235 µs (69 µs without) |

No put was refused. In the second mix a block had 1.4 tail extents on average and 28 at most.

Compaction gains little in a steady mix, where tails keep refilling the holes. It matters when the mix changes:
without it, the first large block flushes almost the whole node. The 113 ms case led to a limit of 512 victims for
each hold of the store's lock.

## The 4 KiB unit

The index, the policy and the allocator took 398 bytes a block outside the arena (resident memory, 262,144
blocks). With a 64-byte unit, 16 GiB of tiny blocks would need 100 GB of index, so a smaller unit would need a
separate limit on the block count. The 4 KiB unit is that limit, and bounds the index at 10% of the arena.

## Memory of stalled writers

Two stalled writers of a 64 MiB block filled the reserved memory of a 256 MiB node. The key stayed refused until they
expired after 5 s, although the claims allowed a third writer after 0.5 s. One stalled writer did the same at a tenant's quota.

| Option | Result |
|---|---|
| A higher reserved limit | Not built. It fails again on a smaller node or under a quota. |
| Expire reservations after 0.5 s | Not built. It aborts every briefly paused writer, even if nobody needs its memory. |
| Abort any stalled put when memory is short | Not built. Under overload, slow writers would abort each other. |
| Abort a stalled put of the same key when a new one would be refused | Chosen. It frees exactly the bytes that the new put needs. |

No I/O refers to a reservation's memory: a write copies from the connection's buffer. It holds a lock of the reservation
while it copies, and the abort takes the memory under that lock. A receive straight into the arena would have to hold
it too. A purge now releases the memory of open puts in the same way.

## Large blocks beside small ones

Beside 4 KiB writes, 11 to 18 of 80 blocks of 32 and 64 MiB were refused: other writers took the memory between the eviction and the
allocation. Allocations now share a lock. One that fails twice takes it exclusively for one page at a time, and keeps each page. None of
80 is refused. One mutex for all allocations was not built, because it would serialize the unmapping of every evicted page. Compaction also
no longer stops after 16 pages, because new reservations land in the emptiest ones.

## Tails of nearly a page

Only whole pages are sent by reference, so blocks of 2,000,000 bytes were copied, at twice the CPU of 2 MiB. A tail above seven eighths of a page now
takes a page of its own, which costs that size 4.9% of memory and any size at most 14.3%. Its CPU for each GB is then within the goal of 1.3 times. Shorter tails are still copied. Sending them by
reference was not built: a page that the kernel may refer to must be replaced whole, so each eviction would copy its neighbours.

## Purges

A purge visited every block on the membership thread, and 1.2 million blocks cost the node its lease. Blocks now belong to a partition for their
namespace, and a purge sets its flag. The partition lists its blocks in commit order, which serves both the release in the background and the maximum
age. Flagged blocks are evicted first, so their memory costs no other tenant a block in the meantime.

One time of the last purge for all tenants failed the others' stores. A log now has it for each tenant and version, for 65,536 of them. The newest forgotten
entry stands for all, which is safe and affects only a call that spans that many purges.

## Erasure

| Where bytes remained | Remedy |
|---|---|
| Free extents, also after an eviction long before the purge | A dirty flag for each page; the maintenance zeroes its free memory |
| The padding of the next block | Zeroed at its commit |
| A put that took dirty memory and was aborted, possibly again and again | Zeroed at the abort |
| Pages that were sent by reference | Unmapped as before. Zeroing them would corrupt a response that is still in a socket. |
| The receive buffer of an idle I/O thread | Zeroed 50 ms after a request |

Zeroing at every release was not built. On a full node nearly all released memory is overwritten at once, so it would double the writes to memory.
