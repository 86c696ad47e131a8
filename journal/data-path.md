# The data path

## Problem

The baseline (`6953775`) read 34 GB/s from four nodes and restored 80 blocks in 11 ms. The goal was twice the best
peer. Earlier measurements had put memcached at 33 to 43 GB/s and a raw verified transfer at 75 GB/s, so that looked
possible. Then memcached reached 60 to 73 GB/s with a better client (`load-generator.md`). Each byte is read from
DRAM once and written once, and this machine reads at most 156 GB/s, so twice that peer is above the hardware's limit.

## Method

`kvfence-bench compare --system kvfence`, 32 virtual EPYC cores, loopback, CUBIC, four nodes, 2 MiB blocks. Scaled
down to a 3 GiB working set and steps of 0.7 to 1 s. **Each row is one run**, and runs differ by about 15%, so only
large differences mean anything. Commit `8dc029e` has most of the options behind environment variables; `7863a1c`
removes the losers. `docs/performance.md` has the repeated, full-size figures.

## Reads, 16 clients with 32 connections each

| Option | Idle p50, p99 (ms) | GB/s | Node CPU-s/GB | Client CPU-s/GB |
|---|---|---|---|---|
| Baseline | 11.3, 18.6 | 33.6 | 0.44 | 0.41 |
| `SO_SNDBUF` 256 KiB alone | 9.2, 15.9 | 41.7 | 0.36 | 0.31 |
| Non-temporal stores alone; also in all rows below | 7.9, 14.1 | 46.0 | 0.35 | 0.29 |
| `SO_SNDBUF` 256 KiB | 6.8, 9.7 | 38.7 | 0.41 | 0.34 |
| The same, one work-stealing runtime instead of a loop per thread | 8.0, 12.3 | 36.1 | 0.46 | 0.31 |
| The same, `SCHED_BATCH` | 9.0, 14.5 | 47.1 | 0.37 | 0.26 |
| `SO_SNDBUF` and scratch buffer 128 KiB | 10.4, 15.0 | 38.3 | 0.41 | 0.34 |
| `TCP_NOTSENT_LOWAT` 128 KiB | 9.5, 18.1 | 36.1 | 0.43 | 0.37 |
| The same, `SO_RCVBUF` 256 KiB | 6.9, 10.4 | 41.2 | 0.37 | 0.34 |
| `vmsplice`; also in all rows below | 5.5, 7.8 | 59.2 | 0.13 | 0.31 |
| `SO_SNDBUF` 512 KiB | 5.3, 8.5 | 68.5 | 0.17 | 0.25 |
| The same, `SCHED_BATCH` | 5.5, 9.3 | 72.3 | 0.16 | 0.24 |
| The same, page-aligned 128 KiB scratch buffer | 6.4, 10.0 | 61.6 | 0.18 | 0.30 |
| The same, a connection yields after 64 MiB instead of 2 | 4.8, 8.1 | 71.8 | 0.16 | 0.24 |
| The same, 16 connections and threads per node | 4.6, 6.0 | 59.9 | 0.18 | 0.29 |
| The same, a 2 MiB window and a 256 KiB pipe | 6.1, 10.8 | 64.5 | 0.19 | 0.27 |
| 4 MiB socket buffers | 4.9, 8.0 | 66.7 | 0.15 | 0.28 |
| **`TCP_NOTSENT_LOWAT` 256 KiB** | 4.7, 7.6 | 68.0 | 0.15 | 0.26 |
| memcached, 32 connections in total | 5.6, 6.7 | 60.1 | 0.25 | 0.24 |
| Raw TCP, copying, verified | | 61.1 | 0.25 | 0.25 |

The first guess was that small send buffers would carry over from the raw transfer. They did not: what must fit the
cache is the total in flight, and 512 connections of 512 KiB do not. With all requests on one client's 32 connections,
as the peers are driven, copying sends reached 59.7 GB/s (0.23 + 0.24 CPU-s/GB) and `vmsplice` 79.7 GB/s (0.13 + 0.23).
`vmsplice` puts no bytes in the sender's cache, so it depends far less on the number of connections. A real cluster has
hundreds per node, which decided it. `TCP_NOTSENT_LOWAT` gains as much as a small send buffer and does not cap a long link.

At saturation the profile has the kernel's copy to the client at 19% of all samples, the non-temporal copy at 7% and the
checksum at 6%. Most of the rest is per-page and per-packet work, because `vmsplice` passes 4 KiB fragments.

## Making zero-copy safe

| Design | Why not |
|---|---|
| Pin a block until the send queue is empty | On one host the pages are then in the reader's queue. |
| Pin it until the client acknowledges | A client can acknowledge early, or peek, and later read another tenant's bytes. A paused one pins memory. |
| `MSG_ZEROCOPY` with completions | Safe, but it copies on loopback, so nothing here could measure it, and a paused reader pins memory. |
| **Never write a sent page again** | Chosen. Releasing the block unmaps the page. |

Only the last was built. Its cost is one page fault and 2 MiB of zeroing when a block that has been read is replaced.
Most evicted blocks were never read. With the unmapping disabled, the test
`a_paused_reader_neither_pins_its_page_nor_sees_the_next_tenant` fails with the second tenant's bytes.

## Latency under load

The `tellwick` mix at 42 GB/s of requested blocks, on one client's connections.

| Option | p50, p99 (ms) |
|---|---|
| Calls take turns on a connection | 10.1, 33.5 |
| **Calls in order of arrival**; also in the rows below | 7.5, 23.3 |
| Client threads pinned to cores | 11.6, 40.2 |
| `SCHED_BATCH`, an 8 MiB window, 2 MiB unsent | 8.6, 24.8 |
| 16 connections per node | 10.6, 35.6 |

Taking turns was meant to protect small calls, and made each restore as late as the last one. Small reads now go first instead.

On 48 nodes with the machine's default BBR, a light load had p50 17.8 ms. Reno gave 11.4 ms, so connections within one
host select it. A 4 MiB receive buffer on top gave 11.7 ms, and three connections per node 9.8 ms at a third more client
CPU. Neither was kept. One connection moves a run of nine blocks, so this case is bound by a single stream.

## Writes

| Option | GB/s | Node + client CPU-s/GB |
|---|---|---|
| 16 clients, `TCP_NOTSENT_LOWAT` | 42.6 | 0.31 + 0.40 |
| One upload at a time per thread | 36.9 | 0.36 + 0.45 |
| The same, `SO_RCVBUF` 256 KiB | 33.2 | 0.36 + 0.40 |
| The same, `SO_SNDBUF` 256 KiB | 38.9 | 0.29 + 0.38 |
| The same, 128 KiB chunks | 32.5 | 0.38 + 0.48 |
| One client, `TCP_NOTSENT_LOWAT` | 39.1 | 0.33 + 0.39 |
| **One client, `SO_SNDBUF` 256 KiB** | 50.6 | 0.26 + 0.30 |
| The same, `SCHED_BATCH` | 55.7 | 0.20 + 0.30 |
| memcached | 73.1 | 0.21 + 0.21 |

The client must copy, because the caller gets its memory back. Both sides also compute the checksum, which is about a
sixth of the busy samples, and the node copies once more. The small send buffer applies only within one host.
`SCHED_BATCH` helped throughput a little and idle latency not at all, and a library should not change its host's
scheduling, so it was dropped.

## Without AVX-512

A flattened iterator kept the SSE2 copy from being unrolled. Nested loops took it from 6.2-9.5 to 10.2-12.0 GB/s on one
core, three alternating runs; AVX-512 gave 10.6-15.1.

## Not tried

io_uring: system call entry was not visible in the profile, and its zero-copy send also copies on loopback. One loop that
both hashes and copies: it could save at most the checksum's 6%, and needs a CRC of our own. Splitting one large block
over several connections.

## Open: small blocks on 48 nodes

With 64 KiB blocks at the peak rate, p99 was 2.7 ms at the baseline, 2.8 to 3.9 ms after zero-copy sends, and 4.5 to 6.9 ms at
`38f7088`; client CPU went from 0.95 to 1.5 s/GB. These are single runs, hours apart on a noisy host. The first suspect, the
`madvise` that faults in the caller's pages, is not among the profile's top entries; context switches and wakeups are, with
about 30%. Reno, the new placement and the host are the remaining candidates, and none was isolated.
