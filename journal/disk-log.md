# The disk log

## Problem

On agent and chat traffic, a node's memory keeps about a minute of blocks, and engines compute 2.5 to 2.7 times what an infinite cache would need
([the workload](agents-workload.md)). Flash is the cheap way to hours, but purge, maximum age and erasure must hold on it, and a drive can hang or lie.
`kvfence-disk` is the log. The node does not use it yet.

## The design

Each record is ciphertext under its own random key, and the key exists only in memory. Erasure is then a write to memory, a crash needs no recovery, and
every kind of stale or damaged record fails one check. Overwriting or trimming was rejected because flash keeps remapped pages. Keys for each tenant and
period were rejected because they cannot erase one block or follow an inherited age.

| Choice | Alternative | Reason |
|---|---|---|
| A queued write is an entry of the index | A separate queue of handles | Purge, expiry, age and quota have one mechanism, and no queued write can miss them |
| A job completes only for its entry's serial number | The commit id | The same commit can be removed and offered again while the old I/O is in flight |
| A reader fetches the key after its I/O; a writer stores it before | The key in the job | A hung call would keep a purged key |
| I/O pins its segments, and writes wait for the one victim | Reclaiming further segments meanwhile | One slow read would evict the whole log |
| A stalled drive recovers when its call returns, and a failed one is retried after 30 s | Disabled until a restart | A paused process looks like a stalled drive, and must keep its records |
| A mark in the file's first bytes | No header at all | A mistyped path would overwrite another program's data |
| A checkpoint's key is derived with a salt | The restart key itself | A second export would repeat nonces |
| A fingerprint of each refused block | Second use only within memory | A recomputed block would count as new forever |

## Failures of other caches

The tests are named after these scenarios, which come from public reports on other caches' disk tiers.

| Test | Scenario |
|---|---|
| `t1` | The log wraps around a read or write in flight |
| `t2` | A buffer is reused before a late completion |
| `t3` | A read from disk outlasts a purge, an expiry or the epoch |
| `t4` | Deleted data returns after a restart |
| `t5` | A key is listed although its write failed |
| `t6` | The files grow without a limit |
| `t7` | A file is deleted, truncated or overwritten |
| `t8` | A slow drive holds memory or delays other work |
| `t9` | Writes exceed the drive's endurance |
| `t10` | A planned restart loses the drive |
| `t11` | Reclamation loses a block that is being read |
| `t12` | Direct I/O is missing, or the page cache fills the memory |

The crate's tests cannot show the node's half: the lease in `t3`, the latency of memory hits in `t8`, and the release of the restart key in `t4` and `t10`.
Their crash is a drop of the tier, which writes nothing, and not a signal.

The model test passed 5,000 seeds of 5,000 steps. Each of 12 single mutations failed a test, one of them by a timeout: ignoring pins, serial numbers,
purges, expiry, a moved record, the write's end, early reuses, the checksum or a short count, keeping a key, and a constant nonce or key.

## Speed

The disk is virtual (ext4 on virtio), and is no model of an SSD. The runs had 3 cores of a shared 32-core machine with a load average of 50 to 80.

**Roofline.** A read costs one pass of AES-GCM and one of the CRC, at 18.6 and 32 GB/s on one core in the design's measurements, so 0.085 CPU seconds a GB besides the kernel's
work. A write costs 0.11, at 9 GB/s. Three cores therefore allow over 25 GB/s, and the limit is the device, for which fio stands. A drive that reads 7 GB/s
needs 0.6 cores for the cipher and checksum. A writer alternates between encryption and I/O, so two of them reach 1 / (1 + 0.11 × 1.15) = 89% of a
device that gives each 1.15 GB/s.

Three alternating runs on the same file, in GB/s. Both sides use 16 readers and 2 writers, and write small blocks 2 MiB at a time.

| Block | Read | fio | Ratio | Write | fio | Ratio | CPU s/GB, read and write |
|---|---|---|---|---|---|---|---|
| 2 MiB | 2.07, 2.28, 2.03 | 2.47, 2.51, 2.21 | 0.84 to 0.92 | 1.87, 1.87, 1.66 | 2.43, 2.38, 2.23 | 0.74 to 0.79 | 0.32, 0.26 |
| 32 KiB | 1.19, 1.12, 1.03 | 1.72, 1.85, 1.64 | 0.61 to 0.69 | 1.60, 1.56, 1.61 | 2.37, 2.40, 1.88 | 0.65 to 0.86 | 1.03, 0.39 |
| 32 MiB | 2.54, 2.16, 2.49 | 2.62, 2.13, 2.63 | 0.95 to 1.01 | 1.51, 1.27, 1.60 | 2.13, 1.98, 2.03 | 0.64 to 0.79 | 0.29, 0.28 |

```sh
cargo run --release -p kvfence-disk --example measure_disk -- io FILE 2048 4096    # once first, to allocate FILE
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 fio --name=read --filename=FILE --offset=1m --direct=1 --thread --group_reporting \
    --iomem_align=2097152 --rw=randread --bs=2m --numjobs=16 --size=256m --offset_increment=256m
```

- The first comparison showed the crate at 1.6 to 2.0 times fio's read rate. That was wrong: fio's buffers had small pages. With huge pages it went from 1.3 to 2.4 GB/s.
- Reads of 32 KiB are the worst gap. fio with libaio and a queue depth of 64 reaches 1.8 to 1.95. Merging the reads of adjacent records is the next thing to try.
- Writes are below the estimate, but about twice the 0.7 GB/s that a node's default limit allows on 15 TB, so they got no third thread.
- After these runs, the page cache held 4 KiB of the 4.5 GiB file.

With 4 million entries (`measure_disk index`), in three runs:

| Measure | Result |
|---|---|
| Resident memory of an entry, with its key | 218 bytes; 232 are charged |
| A probe and a use, in random order | 1.4 to 1.5 µs |
| Export and flush of the checkpoint, 114 bytes an entry | 1.6 s |
| Import, from a cold page cache | 5.5 to 6.1 s; 6.9 and 7.1 s while the hash tables still grew |
| Overwriting all keys at a close | 0.1 s |
| Removing all entries after a purge, 512 in each hold of the lock | 2.8 to 3.0 s |

The design had estimated 1.4 s for the import and 18 ms for an erasure. The import takes no lock, so it can run
beside the arena's prefault. A purge of millions of blocks needs seconds to overwrite their keys, which the stated erasure time must allow for.

## Admission and reclamation

[A later entry](disk-retention.md) replaces these results. `examples/simulate_disk.rs`, which `kvfence-bench simulate --disk` has replaced, ran the production state behind an LRU memory, on 12 hours of `agents` at one node's share, and measures the last 6.
The write limit is 1.14 times the rate of first-seen blocks. Single-use tenants add twice that rate. The figures are amplification; memory alone has 2.73.
One node gets whole prompts here, so its segments are less mixed than in a cluster.

The variants, on a disk of 12 times the memory, where LRU has 1.068 (seed 1):

| Variant | No limit | With the limit |
|---|---|---|
| As designed: at most half of each segment is copied; tenants are ranked by late reuses over all blocks | 1.122 | 1.254 |
| No copies (the second figure with the ranking below) | 1.211 | 1.210 |
| Any share of a segment is copied | 1.082 | 1.224 |
| The same, for uses in the last 3/4 of the log's lifetime and not the last half; twice the copies | 1.079 | |
| The same, for nearly every use; five times the copies | 1.084 | |
| Tenants are ranked by late reuses over the blocks without an early one | | 1.226 |
| That ranking, and any share of a segment | | 1.197 |
| Both, with a window of the last quarter | | 1.136 |
| Both, with half a segment on average, and a window of half the budget's level | 1.082 | 1.144 |
| **The same, with half the level's square** | | **1.129** |

- A limit for each segment cut every prompt that filled one, and a hole discards the rest. An average keeps the bound on wear without that.
- The first ranking restricted agents first, because most of their blocks are reused in memory. But those are written on second use, so nothing was saved.
- Under the limit, the designed copies were worse than none, because they pushed tenants into restriction.

The result, for seeds 1 and 2:

| Disk over memory | Limit | Single-use tenants | Tier | LRU of the disk's size, without a limit |
|---|---|---|---|---|
| 12 | No | No | 1.082, 1.071 | 1.068, 1.055 |
| 12 | Yes | No | 1.129, 1.082 | 1.068, 1.055 |
| 12 | Yes | Yes | 1.105, 1.111 | 1.197, 1.195 |
| 24 | Yes | Yes | 1.031, 1.037 | 1.092, 1.096 |
| 80 | Yes | Yes | 1.002, 1.003 | 1.013, 1.016 |

So without a limit the tier is within 0.02 of LRU. **A disk of 12 times the memory does not reach 1.05, and neither does LRU.** One of 24 times does.
The drives that the design assumes are 80 times the memory.

Not tested: a real SSD, the public traces, and a drive's latency in the simulation.
