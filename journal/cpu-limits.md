# What limits restores and stores when the CPUs are full

## Problem

The targets were 1.5 times memcached's restores and 1.0 times its stores for blocks of 2 MiB on loopback, up from 1.3 and 0.9, and 0.62 of the CPU time for a restore
of 85 blocks of 4 KiB from 48 nodes. `compare --system roofline` was slower than kvfence, so nothing showed how far away the limit was.

## Method

The machine has 32 virtual Zen 3 cores without AVX-512. Options were switches in one build, taken in random order, with one `compare` process for each. The commit
"Add switches for the data path's experiments" has most of them. These runs are scaled down to a working set of 3 GiB and steps of 0.7 s.
Series A has four rounds. Series B has six, on a host that withheld cores during three. Figures are medians, and single runs of A differ from them by about 10%.

## Restores of 2 MiB

A byte takes two passes, both in the client: the kernel's copy out of the node's pages, which is the first read from memory, and the loop that hashes and stores.
They take 30% and 18% of all cores. Most of the rest is the kernel's work for each fragment of 4 KiB and each packet.

| One run | GB/s | CPU-s/GB, both ends |
|---|---|---|
| Roofline: 32 streams, copying | 37.6 | |
| 16, **32** and 64 streams by reference | 44.0, **52.7**, 49.6 | 0.58 with 32 |
| kvfence, series A | 50.7 | 0.59 |
| memcached, series A | 35.3 | 0.86 |

The roofline itself is 1.5 times memcached, and kvfence reaches 0.90 to 0.93 of it [in the same run](#the-final-code). No option changed restores by more than the noise: batched reads, reads of 128 KiB,
no `SO_RCVLOWAT`, 1 MiB of unsent bytes, 16 connections for each node and `SCHED_BATCH` gave 49.4 to 51.0 GB/s. A pipe of 1 MiB gave 46.7.

## Stores of 2 MiB

A byte takes four passes: the client's checksum, the kernel's two copies, and the node's loop. memcached has only the two copies, but both of them reach memory.
kvfence's are cheap only while the bytes in flight fit the CPU's cache, and that decides the result.

| GB/s | A | B |
|---|---|---|
| memcached | 31.7 | 32.3 |
| Unchanged | 31.4 and 32.5 | 30.8 |
| **`MSG_MORE` on all but the last chunk**; in B also in the rows below | 33.5 | 31.3 |
| **The node's receive buffer at 256 KiB** (in A also the client's, which cost restores 18%) | 34.5 | 33.0 |
| At 128 KiB | | 33.3 |
| At 128 KiB, with a send buffer of 128 KiB; also with chunks of 128 KiB | | 32.6; 29.6 |
| At 256 KiB, without `SO_RCVLOWAT` and with 1 MiB of unsent bytes | | 34.0 |
| A send buffer of 1 MiB | 22.3 | |
| 16 connections for each node; 4 | 21.3; 21.5 | |
| Frames of 2 MiB | 27.0 | |
| Non-temporal prefetches in the checksum | 30.8 | |
| `SCHED_BATCH` on the node | 33.0 | 31.2 |

The first guess was that the checksum's cold read displaces the socket buffers, hence the prefetches. It was the receive buffer: acknowledged bytes wait there outside the send buffer's limit.
The mark stays, because it gains when client and node have separate cores ([client-cpu.md](client-cpu.md)).

**The smaller buffer applies only within one host.** Behind a veth link with a token bucket of 20 Gbit/s, every variant filled the link. `MSG_MORE` and batched reads together changed the CPU time by -5% to +6%,
which is noise. There, 40% of the sender's samples are in spinlocks, presumably the token bucket's.

**Stores are not level with memcached's on every machine.** On 8 Zen 5 cores of a busy machine, in a build without link-time optimization, they reached 0.59 to 0.70 of its rate, and 0.72 and 0.76 with the smaller buffer.
The passes cost 0.14 s/GB against 0.11, but most kernel functions took about 1.5 times as long for each GB. The likely cause is that memcached's client blocks in `send`, which keeps both ends on one core; that was not tested.
In the round of B in which the host withheld half of the CPU time, kvfence stored 8 to 15 GB/s and memcached 20.

### Stores by reference are unsafe

They would save one copy. But no call ends the kernel's references. A sender spliced 32 KiB to a receiver that did not read, and its send queue became empty.
It then closed the pipe, reset the connection (`SO_LINGER` of 0, and also `connect` with `AF_UNSPEC`), and overwrote its buffer 200 ms later. The receiver read all 32 KiB of the new content.
A stopped node would thus read what the caller writes after its call, which may be another tenant's state. Waiting for that node would break the deadline. Between hosts, a packet in a device's queue has the same problem.

## Restores of small blocks

48 nodes with one thread each share 2 cores, and the client with its load generator has 2 more. They make 350 restores a second. All variants ran at the same time on separate cores, with a new seed in each of five rounds.

| Variant | Client, µs | Nodes, µs | Sum in each round |
|---|---|---|---|
| `ed770e7e` | 1,600 | 1,514 | 3,635, 2,699, 3,196, 3,154, 2,693 |
| **All changes** | 1,084 | 1,469 | 3,086, 2,342, 2,553, 2,772, 2,014 |
| Without batched reads | 1,295 | 1,486 | 3,201, 2,524, 2,781, 2,919, 2,361 |
| With a `mincore` for each block | 1,369 | 1,524 | 3,233, 2,509, 3,006, 2,893, 2,197 |
| With the load generator's former handoffs between threads | 1,217 | 1,357 | 3,230, 2,471, 2,541, 2,879, 2,211 |
| Ordinary stores below 16 KiB (not kept) | 1,155 | 1,495 | 3,123, 2,460, 2,650, 2,824, 2,222 |

The client makes 36 system calls instead of 210. The smaller hasher was not timed alone. Polling the handover on one thread took an idle node from 73 to 52 wakeups a second.
`MSG_MORE` lets small blocks of a store share packets; with it and the reads' changes, a mix of 75% stores of 4 KiB behind the veth link cost the client 0.90 to 0.94 of the time.

A batched read leaves the frames in the thread's scratch buffer, which the connection keeps until it has consumed them. That needs no further copy and no threshold for the block size.
A node does not batch: it pauses between requests, needs each one's arrival time, and erases that buffer.

**The sum is 0.75 to 0.88 of the former one, so the target of 0.62 is missed.** The nodes alone take 0.47 of the former sum:

| Part | For each restore | Why it stays |
|---|---|---|
| Idle nodes: address checks, heartbeats and polls | About 450 µs | It is 0.003 cores for each node at any load. The handover's poll also finds a substitute's new copies, so it cannot simply stop. |
| 9.6 requests | About 105 µs each | Each wakes a process whose caches are cold; a bare `epoll` server takes 22 to 29 µs without payload. Sleeping and sending take 40% of the nodes' samples, and no function of this project has over 3.2%. |
| Keys | About 140 µs | Each key depends on the one before, so BLAKE3 runs 18 serial compressions for each block. |

Deciding once for all blocks of a read was not built. It would save about 3% of the client's time, and the simulation delivers blocks one at a time.

**The cost of a maximum age with blocks of 1 KiB still misses its limit of 1.3.** On 8 cores of a busy machine, without link-time optimization, 240 nodes took 2.53, 1.97 and 2.13 cores with one,
and 1.63, 1.50 and 1.33 without: 1.55, 1.31 and 1.60 times. [The inquiry's wakeups](age-inquiry-cost.md) are unchanged, and the changes above can only lower the denominator.

## The final code

`kvfence-bench compare --system memcached,kvfence,roofline --measure read,write --step-duration 2s --seed SEED`, at full size on 32 virtual Zen 3 cores, with the seeds 71501 to 71503. No hit was wrong.

| GB/s | memcached | kvfence | Ratio | Roofline |
|---|---|---|---|---|
| Restores | 33.5, 34.5, 35.2 | 48.1, 48.7, 48.9 | 1.44, 1.41, 1.39 | 51.5, 54.1, 52.5 |
| Stores | 32.9, 31.5, 34.3 | 32.3, 33.9, 34.8 | 0.98, 1.08, 1.01 | |

**Restores miss their target, and stores miss it in one run of three.** The restores are no faster than before these changes; the earlier 1.3 is from another day.

On 8 Zen 5 cores of a busy machine, without link-time optimization, with a working set of 2 GiB, steps of 1 s and the seeds 71401 to 71403.

| GB/s | memcached | kvfence | Roofline |
|---|---|---|---|
| Restores | 21.2, 20.4, 19.7 | 24.3, 25.1, 23.3 | 30.8, 36.4, 36.8 |
| Stores | 20.3, 22.2, 20.9 | 15.4, 14.5, 16.7 | |
