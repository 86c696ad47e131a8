# Host cache

> **Partly replaced:** [host-cache-access.md](host-cache-access.md) replaces the mapping, the signal handler and the claims of rechecks, and [host-cache-policy.md](host-cache-policy.md) extends the choice of victims. [host-cache-sharing.md](host-cache-sharing.md) replaces the file for each namespace. Commit a434820 has this design.

## Problem

Processes of one host must share gigabytes of blocks that outlast them, although any of them can be killed or stopped at
any instruction and the files can be damaged. A read with its checksum should cost at most 1.5 memory copies.

## Reading

Time over that of a plain memory copy, for 1 GiB of blocks on one thread of an idle 32-core EPYC virtual machine, three runs.
Commit aecf275 has the variants; `READ_METHOD=pread:64` selects one for the example `measure_host_cache`.

| Method | 2 MiB | 32 KiB |
|---|---|---|
| `pread` into a 64 KiB buffer, with an `open` for each block | 2.28-2.61 | 4.39-4.62 |
| Mapping, through a 16 KiB buffer | 1.92-2.09 | 2.51-2.54 |
| The same, prefetching the next piece | 1.91-2.15 | 2.67-2.77 |
| Mapping, through a 64 KiB buffer | 1.85-2.04 | 2.57-2.59 |
| **Mapping, passed directly** | 1.29-1.53 | 1.96-2.13 |

The buffer costs about 130 µs for 2 MiB, because the reads from memory and the stores no longer overlap. It was chosen first,
after runs on another, busy machine had suggested that it costs little; that was wrong for the idle one.

The direct variant was unsafe as measured. Without AVX-512, and at unaligned edges, `copy_and_hash` read its source twice, so a
truncation or a late writer between the two reads would have given a valid checksum over wrong bytes. It now reads each
byte of a shared source once: the vector loop uses volatile loads, and the other paths hash the destination. A slot that is
replaced during a piece can put bytes of another block into the memory of a block that is then fetched from its node, but only
bytes of the same namespace.

Commit 9d22dc1 backs slots by huge pages with `MADV_COLLAPSE`, which works although `shmem_enabled` is `never`. It passes the tests but was
never timed on an idle machine. On a busy one reads looked faster and the first fill much slower, so it was removed.

## Memory that cannot raise SIGBUS

| Option | Why not |
|---|---|
| `pread` and `pwrite` | The slowest read, and the index would have no compare-and-swap |
| A sealed `memfd` | It ends with its last holder, so a restart needs a daemon. Files on a tmpfs cannot be sealed. |
| System V shared memory | Pods need a common IPC namespace, and removing the directory would leave users' data in memory |

So files are mapped, and a handler replaces a faulting page by zeros. Its weakness is a program that installs its own handler
later, or blocks the signal. Each operation therefore checks the handler with one system call, and each thread unblocks the
signal once. A program can still crash if it installs a handler during an operation whose file is truncated at that moment.

## One file for each namespace

The first plan was one file for each set of tenants, with extents for mixed sizes. There, a slot can pass from one tenant
to another, so a stopped writer's claim could never be reclaimed, and isolation would depend on an undamaged index.

With a file for each namespace, the worst that a late writer or a damaged index can do is a checksum mismatch. Claims can then
simply time out, which needs no process ids. Slots have one size, so there is no allocator. Clients with overlapping tenants
share copies, and one budget bounds the directory. Memory moves between files by punching holes.

The cost is that a file and its slots are made in the background, so the first restore of a namespace is not cached.
Allocating on the I/O thread would add about 2 ms for each 2 MiB, at the measured fill rate.

## Victims

A copy's priority is the owner's last use count, without a term for time: rechecks renew it every 20 to 35 s. A tree of bounds
finds the exact minimum, and a refusal reads only its root.

The use counts are noisy, and a host sees a marginal block only every few minutes, so smoothing looked necessary. It is not.
The test in `popularity.rs` drives the real cache on a virtual clock, as one of 100 hosts with 8,192 slots for 160,000 blocks
and Zipf 1. With one seed:

| Priority | Hit rate |
|---|---|
| The hottest blocks, known in advance | 0.6372 |
| **The last use count** | 0.6353 |
| A moving average with weight 0.3 / 0.1 for each recheck | 0.6358 / 0.6362 |

From an empty cache the hit rate is 0.53 after 1 minute of peak load, 0.60 after 2 and 0.63 after 5.

## What the fault tests found

A random state word could pass for a free slot, whose old bytes were then never erased. A state with a time in the future
now counts as damage. Five checks were removed one at a time, and a test failed for each: the reader's and the writer's check
of the slot's state, the reinstallation of the handler, the unblocking of the signal, and the detection of a fork.

## Rechecks

At first every client claimed the due copies once a second, and copies were due after 10 s. Some copy was due on every node in
every round, so 400 clients sent 19,000 recheck requests a second, four times the probes of the peak load. Rounds now come every
10 s and copies are due after 20 s. The price is the erasure time of a purged copy, 38 s instead of 13 s.

## Copies of removed epochs

One run in six of the whole suite failed `store-wipe` with 97 cached hits where it needs 100. That was no noise in the test. Copies of a
removed epoch can never hit, but kept their priority until the confirmation timeout, so they kept the new epoch's blocks out for a minute.
Clients now give them the lowest priority when the ring changes. They are not erased then, because another client may have another ring.

| Blocks served by the host cache | At the start | After one new generation | After two | After three |
|---|---|---|---|---|
| Before | 40% | 16% | 6% | 1% |
| After | 42% | 39% | 38% | 43% |

## Damage that postponed an erasure

The independent check flipped bits in the index, and found expired bytes up to 56 s after their maximum age; none was a hit. The expiry time is now
stored twice. The repeat found 13 s, which fits a flipped phase and the claim timeout. The sweep now applies the expiry time in every phase.
