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
removes the losers. [performance-0.2.0.md](performance-0.2.0.md) has the repeated, full-size figures.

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

## Second pass

### Method

Single runs could not resolve 5%. So the options became switches in a file that the nodes and the client map, and one
`compare` process took them in random order, 250 ms each, for 10 to 12 rounds. A figure is the median of the rounds' ratios,
with the quartiles in brackets where they matter. Scaled down to a 4 GiB working set; 32 virtual Zen 5 cores. Commit bbc0e90
has the switches, the harness and the raw-TCP program.

### What was kept

| Change | Relative to | Result |
|---|---|---|
| One loop hashes and copies | The first pass | Reads 1.09 (1.06-1.10), client CPU 0.93. Writes 1.02, node CPU 0.93. |
| `MSG_MORE` on the header and between pipe refills | The first pass | Reads 1.05 (1.02-1.11), node CPU 0.96 |
| Both | The first pass | Idle p50 0.90; p99 at 38 GB/s 0.72 (0.65-0.84) |
| A node's connections take blocks from one list | Both of the above | Reads 1.11, writes 1.08, idle p50 0.94 |
| The same with a window of 2 MiB instead of 4 | Both of the above | Reads 1.14, writes 1.14, idle p50 0.93 |
| All of these | The first pass | p50 at 38 GB/s 0.71, p99 0.71 (0.58-0.78) |
| All of these, and stores wait up to 30 ms for restores | The first pass | p50 0.71, p99 0.60 (0.49-0.64) |

A build on the same machine disturbed the read rounds of the first two rows.

The first pass had dismissed the fused loop as worth 6% at most and as needing a CRC of our own. It needs only the folding
step: the loop reduces a piece to 256 bytes with the same remainder, and the library finishes those. Alternating the library's
CRC and the copy every 16 KiB gained nothing (1.02). The fused loop also changed a contract that was missed at first: bytes
that are not copied are not hashed, which made every shadow restore fail its length check. A review found that.

With a fixed split, a call ended when its most delayed thread did. memcached's client in `compare` had had a shared queue all
along. In the first version of ours, the first connection to wake could take a long link's whole window, so a connection now
exceeds its even share only when its window is empty. A call on one connection keeps the 4 MiB window, because there a second
reservation hides the round trip between uploads.

Three alternations of memcached, the new build and `84ebb64`, with 8 GiB and steps of 0.7 s. The new build's first run hit
the script's 25 s limit and gave no figures.

| Measure | memcached | `84ebb64` | New | New over memcached |
|---|---|---|---|---|
| p99 at 38 GB/s, ms (prefix hit rate 0.85-0.86) | 29-40 | 27-32 | 17, 21 | 0.52, 0.72 |
| Closed-loop reads, GB/s | 58-64 | 67-74 | 79, 74 | 1.36, 1.16 |
| Idle p50, ms | 5.4-5.8 | 4.7-5.2 | 4.2, 4.4 | 0.73, 0.80 |
| Node CPU-s/GB | 0.24-0.27 | 0.14-0.15 | 0.13 | 0.48, 0.55 |
| Client CPU-s/GB | 0.24-0.26 | 0.27-0.30 | 0.26 | 1.04, 1.11 |
| Writes, GB/s | 54-58 | 50-52 | 55, 58 | 0.95, 1.00 |

### What lost

| Option | Result |
|---|---|
| Receive into the caller's memory and hash there | Reads 0.92, client CPU 1.11 |
| Receive into the arena and hash there | Writes 0.89, node CPU 1.11 |
| No `prefault` at all | Reads 1.02 (0.93-1.05); no change with 64 KiB blocks |
| Scratch buffer aligned like the source; 64 KiB; 512 KiB | Reads 1.00; 0.90; no change |
| Fewer wakeups through `SO_RCVLOWAT` of 256 KiB | No gain in reads, writes or idle latency |
| 4 MiB receive buffer and unsent limit | Reads 1.11 (0.99-1.13) alone, nothing on top of the shared list |
| 1 MiB pipe; 512 KiB upload chunks; a 256 KiB receive buffer on the node | No gain on top of the kept changes |
| 4 connections per node instead of 8 | Reads 0.75 |
| 16 connections per node, two on each thread | Idle p50 0.98, but writes 0.80 and p99 at 60 GB/s 1.29 |
| 12 or 32 connections per node | p99 at 60 GB/s 1.77 and 1.30 |

Receiving in place saves a copy and still loses: the kernel's ordinary stores first read each line from DRAM.

### io_uring and zero-copy receive

Raw TCP in C, 32 streams, with the fused loop's arithmetic. Medians of four alternating runs; one run for the last two rows.

| Sender | Receiver | GB/s | Sender + receiver CPU-s/GB |
|---|---|---|---|
| `send` | `recv` | 61 | 0.24 + 0.22 |
| **`vmsplice`, `splice`** | **`recv`** | 75 | 0.14 + 0.26 |
| The same | `recv` in place | 67 | 0.13 + 0.31 |
| The same | io_uring | 73 | 0.14 + 0.26 |
| The same | io_uring, multishot with a buffer ring | 74 | 0.17 + 0.22 |
| io_uring splice | io_uring | 69 | 0.18 + 0.23 |
| io_uring send | io_uring | 53 | 0.28 + 0.23 |
| io_uring zero-copy send | io_uring | 47 | 0.33 + 0.26 |
| `MSG_ZEROCOPY` | `recv` | 55 | 0.27 + 0.25 |
| `vmsplice`, `splice` | `TCP_ZEROCOPY_RECEIVE`, which mapped no byte | 14 | 0.20 + 2.0 |
| `MSG_ZEROCOPY` | `TCP_ZEROCOPY_RECEIVE`, which mapped 93% | 8 | 0.22 + 3.5 |

No row beats the product's design, and the product reads as fast as that row. Multishot receive only moves CPU time from the
receiver to the sender on the same host. It was not tried between hosts.

### Why the remaining goals are missed

| Goal | Cause |
|---|---|
| Twice memcached's highest load | One run gave 62 GB/s for both, and 67 for raw TCP with copying sends. The best raw transfer reaches 75, so twice 62 is out of reach. At saturation 13% of the CPU time is idle, presumably because a node's eight client threads serve only that node and the mix is uneven. More connections cost more than they recover. |
| Half of memcached's p99 at 70% load | Most of the latency is queueing for the same cores, and the capacities are equal. The gain so far comes from cheaper reads and from scheduling. |
| Half of memcached's idle latency | At 75 GB/s, 80 blocks take 2.2 ms and their keys 0.27 ms, which leaves 0.3 ms for waking 64 threads and for the busiest node's larger share. |
| Node CPU at 0.33 of memcached's | The raw `splice` sender alone costs 0.14 s/GB, half of memcached's total. On loopback it also runs the receiver's TCP input, for 64 KiB packets of 4 KiB fragments. |
| Client CPU below memcached's | The raw receiver alone costs 0.26 s/GB. With zero-copy sends it is the first to read the bytes from DRAM; memcached's server pays for that read. Node and client together use 0.39 s/GB against 0.50. |
| 1.5 times memcached's writes | Both copy twice in the kernel, because the caller's memory may not be sent by reference. kvfence also hashes twice. |

Splitting one block over connections was not built. It needs ranges in the protocol and a combined checksum. Its gain is at
most the gap between 4 blocks of 32 MiB and 64 of 2 MiB in [performance-0.2.0.md](performance-0.2.0.md), and shrinks as a prefix gets longer.

## Small blocks on 48 nodes

With 64 KiB blocks at the peak rate, p99 had risen from 2.7 to about 6 ms and client CPU from 0.95 to 1.5 s/GB, in single
runs hours apart. Back to back (300 prompts, 4 s), most of the rise in CPU time is not there, but that in latency is.

| Commit | p50, p99 (ms) | Client CPU-s/GB |
|---|---|---|
| `6953775`, twice | 1.5, 2.4 and 1.6, 2.5 | 0.95, 0.96 |
| `7863a1c`, zero-copy sends | 1.6, 2.5 | 0.98 |
| `ccb6bb6`, Reno within one host | 2.2, 4.0 | 1.01 |
| `84ebb64`, twice | 2.2, 3.7 and 2.1, 3.8 | 1.06, 1.00 |

| Switch on `84ebb64`, one run each on a slower host | p50, p99 (ms) | Client CPU-s/GB |
|---|---|---|
| None | 2.3, 4.0 | 1.15 |
| BBR, the machine's default | 1.8, 3.4 | 1.15 |
| CUBIC | 2.2, 4.0 | 1.11 |
| No `prefault` | 2.2, 4.0 | 1.12 |
| **A 2 MiB receive window from the start** | 2.0, 3.7 | 1.03 |
| The same with BBR | 1.6, 2.7 | 1.05 |

The cause is the change from BBR to Reno. Why BBR is half a millisecond faster here was not found. Reno stays: with 2 MiB
blocks BBR costs 24% of the write throughput, the choice applies only within one host, and CUBIC, the usual default, behaves
like Reno. The first guess, two packets for each block, was wrong: `MSG_MORE` between blocks changed little (p99 3.6 to 3.5).

In a run this short, each of the 19,200 connections is used about once, and the kernel counted 11,500 zero windows. Setting
`SO_RCVLOWAT` and resetting it grows the receive buffer without ending its autotuning. In two later alternations the final
build had p50 2.1 and 2.3 ms against the baseline's 1.9 and 2.0, p99 4.0 and 5.2 against 3.2 and 3.8, and the same client CPU.

## Page faults in the caller's buffer

A first write to a huge page can take over 50 ms when 32 threads fault at once and the host has to back the memory. Under the
lock that `revoke` waits for, that broke I4. The first fix faulted the page in outside the lock, and an independent check then
saw pages faulted in after `cancel` had returned, which breaks I5. No check before an unlocked system call can close that race.

Now the thread faults in and frees spare pages of its own, outside the lock. The fault under the lock gets one of them back
from the CPU's free list. `mincore` skips all this for resident memory. 32 threads, 1,536 faults of unbacked memory a run:

| Before the timed fault | p50 (ms) | Longest in each run (ms) |
|---|---|---|
| Nothing | 24 | 73, 70 |
| One spare page | 0.08 | 9.6, 1.0, 3.3, 43 |
| **Two spare pages** | 0.08 | 0.7, 0.5, 0.4, 50 |

The reuse is likely, not certain: in the last run of each, about 25 faults were slow, for a reason that was not found. A limit
of four concurrent faults also shortened the longest, but took three times as long in total. With one spare page, a restore
into untouched huge pages took 7.0 ms against 5.0 ms into resident ones; before, 5.1 against 4.5. Two were not timed this way.

In a buffer without huge pages, each small block found its page absent and prepared 4 MiB: a restore of 4 KiB blocks took 7 to 8 times
its page faults plus a restore into resident memory. A fault can take a huge page only if no page of that range is resident, so that is
now checked first, and the preparation runs at most once for each 2 MiB.
