# One host cache file for all tenants

All figures are from 3 cores of a virtual machine whose load average was 40 to 130. CPU times are usable; rates and latencies vary by a factor of two.

## Problem

Each tenant and model version had a file with at least 4 MiB of empty slots, and each new slot searched all files. With 300 tenants the cache's thread took a core.
The files also shared one budget, under a lock that waiters ignored after 1 s, which [let the cache exceed its size](bugs/host-cache-size.md).

## Files

| Option | Outcome |
|---|---|
| A file for each tenant, without a reserve | Not built. Every process still opens and sweeps every file each second. |
| One address range for all block sizes | Not built. Its length would be the size limit, but blocks of 10 and 14 MiB fragment it, and a large block must evict all small ones in its range. |
| **A file for each block size** | Tenants are many and block sizes few. The label gets a hash of the namespace, and each slot has its names for rechecks. |

With 300 and with 1,000 tenants the thread takes 0.00 and 0.01 cores, as with one. 246 MiB of copies take 255 MiB. A slot's index grew from 136 to 280 bytes.

## Isolation

A slot can now pass from one tenant to another, and a stopped writer can resume and write into it. The owner's checksum is too late: the bytes would be in the
caller's buffer. It is also linear, so a tenant who knows a block can match it.

| Option | Read of 2 MiB |
|---|---|
| Before | 480 to 504 µs |
| An XXH3 digest of each piece, seeded by the claim (commit 09ec700) | 587 µs. I had expected half of that increase. |
| **Digests only if the slot is reserved at the claim** | 495 and 565 µs |

A writer reserves its slot, checks its claim and then writes. So a claim that sees no reservation has no late writer, and its readers only reread the record.
Refusing a reserved slot would need no digests, but a stopped process would then cost a slot. A block of one piece always has a digest, which replaces the reread.

## The size limit

A process reserves slots with shared byte-range locks, then measures the files and all reservations, and then allocates. That needs no waiting and no timeout.
An earlier attempt had failed because a stopped process kept its memory from the others. Now a reservation names slots, which any process can fill, and
only files of other block sizes lose that memory: a 256th of the cache, or one block. Pages of an index are not reserved, and the next round trims them.
