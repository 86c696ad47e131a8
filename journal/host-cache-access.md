# A host cache without a mapping

> **Partly replaced:** [host-cache-sharing.md](host-cache-sharing.md) replaces the growth lock, and [host-cache-admission.md](host-cache-admission.md) the writes of the I/O threads.

## Problem

Release 0.2.0 mapped each cache file at its full capacity and recovered from SIGBUS in a handler. The handler killed a program that
recovers from its own faults with `siglongjmp`, and four tenants took 12 of a job's 16 GiB of address space. Eight processes together took up to 60 of a
tmpfs's 64 MiB. Bytes were erased late in three ways. Without AVX-512, a cached block cost 3.9 memory copies.

## Reading

CPU time over that of a memory copy, for 2 MiB blocks in pieces of 256 KiB (the mapping: 64 KiB) and a page-aligned destination. Commit da5ef58 has the
program, `compare_read_methods`. The first two columns are three runs on an idle EPYC without AVX-512; the others are one run on a loaded EPYC with it.

| Method | 4 KiB pages | Huge pages | AVX-512, 4 KiB | AVX-512, huge |
|---|---|---|---|---|
| Mapping, one loop that copies and hashes | 0.68-0.69 | 0.68-0.79 | 1.06 | 0.95 |
| `pread` into the destination, then a hash with 128 bits | 2.10-2.18 | 1.84-1.92 | | |
| The same with the widest multiplier | 1.67-1.77 | 1.46-1.47 | 2.41 | 1.08 |
| `pread` into a buffer, then the loop with 128 bits | 1.98-2.00 | 1.67-1.70 | | |
| **The same with the widest multiplier** | 1.44-1.47 | 1.12-1.23 | 2.32 | 0.94 |

- The first version read straight into the destination, which looked obviously best. In `measure_host_cache`, whose destination is an ordinary `Vec` that
  starts 16 bytes into a page, it took 4.1 to 4.3 copies. The likely cause is `rep movsb`, which some AMD processors run slowly for that offset. The caller
  chooses the alignment, so only a buffer avoids it. The buffer also lets the reader check its claim before a byte reaches the caller, and a slow disk no longer delays a call's end.
- The checksum library uses 128 bits unless the processor has AVX-512, although this one multiplies 256. One macro now gives the loop in three widths.
  The hash of a hot source went from 0.77-0.80 to 0.39-0.40 copies, and hash with copy from 1.23-1.31 to 0.48-0.57.
  In `compare` (4 GiB, three alternating runs) that took the client's CPU time for reads from 1.05-1.13 to 0.96-1.01 times memcached's, and for stores from 0.53-0.54 to 0.50-0.52 s/GB,
  where memcached's is 0.37-0.43. Both clients pay the kernel's copy, and only ours also hashes.
- `MADV_COLLAPSE` gives huge pages on any tmpfs since Linux 6.1. It needs an address, so a mapping without access exists during the call.
- The mapping is faster without AVX-512, but no handler can be invisible to a program that installs and removes its own.

The result is 1.16-1.33 copies at 2 MiB and 1.25-1.28 at 8 MiB. At 32 KiB it is 2.6-2.8, because of four system calls. Admission costs 1.2-1.4 copies at 2 MiB
(mapping: 0.45) and 5.3-5.7 at 32 KiB (1.1). A tmpfs also serializes the writes to one file, so one namespace admits at most about 6 GB/s on that machine.

## An index without compare-and-swap

| Option | Why not |
|---|---|
| Map only the index | A truncation still raises SIGBUS |
| A file for each block | Every replacement allocates its pages again, and a sweep needs a system call for each block |
| A lock around each change | A stopped process would block a slot, and a confirmation would cost four system calls |

A record instead has a random claim id and a checksum. Only a claim writes all of it. Any other change writes the second half, whose checksum covers the
first, so a late change gives a damaged record, and the sweep erases the slot. That also replaced the second copy of the expiry time. Claims take a lock on one byte, only to make
races rare. Its offset includes the time, so it ends by itself. The tree of victims in the file became an ordered set in each process, which the sweep refreshes.
That set now has [one entry for 64 slots](client-memory.md#memory-that-followed-the-host-caches-size).

A file stays open only if the process uses it, up to a sixteenth of `RLIMIT_NOFILE`. A forked child neither uses nor closes these descriptors.

## Erasure

| Late because | Now |
|---|---|
| The age counted from the moment at which a reply was read | It counts from the request, and an older answer never overwrites a newer one |
| A claim replaced the old bytes' expiry time | The claim inherits it, and has at most 1 s if old bytes are in the slot |
| A client claimed a recheck that it could not send | There are no claims. A copy is due for all until one has an answer, so two clients ask only if their rounds overlap |

## Growth

One process at a time measures and allocates, under `flock` on the directory, and the cache shrinks to the file system's share. A stopped holder must not stop growth, so waiters go on
after 1 s. That failed twice in the test with eight clients. A waiter starved for a second while the lock changed hands (40 of 64 MiB), so holders now set the directory's
modification time. Then a loaded machine reached 52 MiB, presumably through a holder that was merely slow. Without the lock, a process now leaves 256 MiB more.

## Beside clients of 0.2.0

The formats cannot share a file. New clients count every file of the user, and remove one of another format 2 s after its last sweep. New files have names that 0.2.0 takes for temporary files,
which it counts, and removes 10 s after their last modification. With one real client of each and 16 MiB, the directory never exceeded 15.99 MiB. The survivor had all of it 3 s after the old client was killed,
and 12 s after the new one. While both run, whichever fills the cache first keeps the memory.

## Blocks that move between nodes

A moved block has a new epoch and commit id, so each host fetches it once more. Matching by the checksum would avoid that, and was rejected: a CRC is linear, so a writer can give
wrong bytes the checksum of the right ones, and its copies would outlast a purge and an honest rewrite. A commit id that moves with the block would be sound. But a recheck asks the old owner and erases
the copy within 35 s, so rechecks would have to follow the move too. That was not built. A rolling restart moves a 48th of the copies at a time.
