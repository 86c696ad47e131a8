# The client's CPU time at 2 MiB

## Problem

Engines have few cores to spare. The targets were 1.5 memory copies for a cached block, memcached's client CPU time for a block from a node and
for a store, one more copy for an admission, and stores no slower than `d1ccfc7`. Stores had last cost 1.18 to 1.39 times memcached's, on 32 saturated cores without AVX-512.

## Method

Two virtual machines with 8 Zen 5 cores and AVX-512. The client has 2 or 4 cores, and four servers have the rest. Other guests changed the speed by up to
1.5 times within a minute, so one `compare` process took memcached and each variant in random order, for 15 to 41 rounds of 120 to 200 ms. A figure is a median, and a
ratio is the median of the rounds' ratios. Their quartiles are about 0.06 apart from it. Commit 2c3fd8a has the switches and this harness.

**No machine without AVX-512 was available.** *256 bits* below selects that processor's checksum loop, and changes nothing else. So the earlier 1.18 to 1.39 was neither reproduced nor refuted.

## Rooflines on loopback

All figures are CPU seconds for each GB, with 2 and with 4 cores. *Cold* bytes are in memory, and *hot* bytes in the L2 cache.

| Primitive | 2 cores | 4 cores |
|---|---|---|
| Memory copy, cold | 0.127 | 0.142 |
| Checksum of cold bytes, which is about the cost of reading them | 0.060 | 0.061 |
| Checksum of hot bytes; with 256 bits | 0.027; 0.056 | 0.029; 0.061 |
| Checksum and streaming copy, of cold bytes; of hot bytes | 0.080; 0.039 | 0.078; 0.044 |

A cold write is a copy less a cold read, so 0.07 and 0.08.

| Path | Roofline | | Measured | With 256 bits | Target |
|---|---|---|---|---|---|
| Cached block | Cold read by `pread`, then the hot loop | 0.10, 0.11 | 0.137, 0.145 | 0.155, 0.161 | 0.19, 0.21 |
| Block from a node | memcached, with the hot loop in place of a cold write | 0.17, 0.20 | 0.202, 0.225 | **0.234**, 0.237 | 0.201, 0.238 |
| Added by an admission | A cold write | 0.07, 0.08 | 0.077, 0.076 | | 0.127, 0.142 |
| Store | memcached, with a cold read and a hot copy (0.02) in place of a copy | 0.31, 0.30 | 0.327, 0.345 | 0.354, 0.348 | 0.354, 0.362 |

These are whole calls, before the change below. The admission was forced: each restore missed and rewrote its own slot. A cache that still grows also pays once for
its pages, which took 23% of four cores while it lasted.

- **Reads are level with memcached, not below it.** Other series gave 0.89 to 1.15, and five plain `compare` runs of the final code 1.11 (1.00-1.28) with 2 cores and 0.98 with 4.
  The nodes send by reference, so the client is the first to read the bytes from memory.
  Copying sends changed its time by -6% and +15%, and raised the nodes' from 0.21 to 0.35.
- **A store's checksum costs nothing extra.** It took 17% of the samples and the kernel's hot copy 7%, where memcached's cold copy took 34% of a larger total. The rest is TCP.

## Attempts on loopback

Client CPU time over that of the unchanged code, with 2 and with 4 cores. Rows marked † come from 7 rounds, and give the range over both machines and core counts.

| Store | Ratio |
|---|---|
| Hash each piece after its send † | 1.24-1.35 |
| The same, and prefetch the next piece while hashing † | 1.04-1.20 |
| `MSG_MORE` on all but the last frame, which avoids a small fifth packet | 1.00, 0.99 |
| Frames of 512 KiB | 1.00, 1.03 |
| Frames of 512 KiB; of 1 MiB; both with `MSG_MORE` | 0.99, 1.00; 1.00, 1.01 |
| The project's own loop of 512 bits instead of the library's | 1.00, 0.97 |
| The same, prefetching 1 KiB; 4 KiB ahead | 0.99, 0.99; 0.99, 0.97 |
| A send buffer of 512 KiB | 1.00, 0.97 |

| Restore | Ratio |
|---|---|
| Scratch buffer of 128 KiB; of 512 KiB † | 1.02-1.14; 1.05-1.17 |
| Page-aligned scratch buffer † | 1.02-1.07 |
| No `prefault` † | 1.00-1.14 |

None was kept. Hashing after the send looked best on paper, because the kernel's copy should leave the bytes hot. It lost most, presumably because `rep movsb` reads cold memory slowly.
Larger frames saved the node 4 to 9%, but delay the requests behind them. A store copies no chunk in user space.

## Wakeups behind a link

Loopback hides the largest cost. Behind a token bucket of 20 Gbit/s, both clients took about 0.6 s/GB for reads, three times as much, because they wake for every packet.
An earlier test of `SO_RCVLOWAT` [on loopback](data-path.md#what-lost) had therefore found nothing.

A reader now sets that option to the rest of the current frame, up to 256 KiB. CPU time over memcached's:

| Case | Cores | Before | With the mark |
|---|---|---|---|
| **Client, reads in frames of 256 KiB, as between hosts** | 2 | 0.95, 0.99 | 0.92, 0.91 |
| | 4 | 1.19 | 1.00 |
| The same in frames of 512 KiB | 2 | 1.01 | 0.84 |
| The same in frames of up to 2 MiB, as within a host | 2 | 1.02 | 0.76 |
| Client, reads without the token bucket | 2; 4 | 1.05; 0.89 | 1.03; 0.83 |
| **Node, stores** | 2 | 1.14, 1.13 | 0.95, 1.05 |
| | 4 | 1.00 | 0.83 |
| Client, stores | 2 | 1.04, 1.04 | 1.02, 1.05 |
| | 4 | 0.93 | 0.96 |

- **The mark stays within one frame.** A mark for the rest of the block would give the gain of large frames. But a node may pause a block and send other replies, and those would wait.
- **A timer lowers the mark after 4 ms.** Otherwise a link under 10 Mbit/s would look silent for the stall timeout. The gain was the same without it (1.03 to 0.77).
- Single calls of 1 to 16 blocks took 0.92 to 1.01 times as long with the mark, in 11 alternating runs.
- Linux reports the waiting bytes when the mark is lowered since 4.18. Under TLS the mark leaves out one record; that case was not timed.
- `MSG_MORE` for stores gave 0.95, 1.02, 1.01 and 1.02 of the unchanged time in four series, and larger send buffers 1.00.

**Between two machines, reads miss the target.** Their tunnel carried only about 1 Gbit/s. In five alternating runs of `replay` with full hit rates, the client took 0.86 to 1.14 s/GB
before (median 1.13), 0.71 to 1.05 with the mark (1.02), and 0.63 to 0.82 with memcached (0.74). That was not profiled; a node sends smaller frames on a slow link, which limits the mark.
A first attempt at a higher rate overloaded the tunnel and was discarded. No real link of 25 Gbit/s was available.

## Stores against `d1ccfc7`

`micro --sweep block-count` with the client and four nodes on all 8 cores; p50 in ms, as the median of 7 to 9 alternating runs. In the second series, a loop of
the lowest priority on each core kept it from halting, because a wakeup from a halt took longer than a round trip and varied widely.

| Blocks | `d1ccfc7` | Now | Now, run length 2 | Second series: `d1ccfc7` | Now | Now, run length 2 |
|---|---|---|---|---|---|---|
| 4 | 1.93 | **3.34** | 2.51 | 1.82 | **2.25** | 2.11 |
| 16 | 6.66 | 6.11 | 5.34 | 5.76 | 6.24 | 5.44 |
| 80 | 20.7 | 18.7 | 17.3 | 18.9 | 19.6 | 19.1 |

Three noisier series gave 1.05 to 1.52 times `d1ccfc7`'s time for 4 blocks, 0.99 to 1.14 for 16 and 0.85 to 0.99 for 80. **Stores of 4 blocks miss the target on 8 cores**, although they met it [on 32](speed-after-failover.md).
`d1ccfc7` began a chain with a run of 2, so it used two nodes with two connections each, and now one node gets all four blocks. The rest of the gap is about one round
trip: the second connection reserves only after the first reply. Reserving at once was not built. It would often overtake the parent's reserve, which disables the split of that run,
and it helps only a client with more I/O threads than nodes.

## Interfaces, with the host cache

`micro --sweep cached --python`, 8 cores; p50 in ms, as the median of five runs. The tier's figure covers `RowClient`, which starts and finishes its transfers, and not vLLM's scheduler.

| Blocks | Rust | Python | Tier | Tier over Python: before | After |
|---|---|---|---|---|---|
| 1 | 0.78 | 0.88 | 0.88 | 1.10 | 0.97 |
| 4 | 1.15 | 1.18 | 1.24 | 1.11 | 1.04 |
| 16 | 1.88 | 2.10 | 2.16 | 1.08 | 1.02 |
| 128 | 9.5 | 9.4 | 9.5 | 1.06 | 1.01 |

The tier built its segments with NumPy and merged the statuses of a row's parts in Python. A row of one part needs neither. Python's difference from Rust is within the range of the runs.
In all three, one cached block takes about three times as long as its copy. The rest is presumably the probe and the wakeups of threads.
