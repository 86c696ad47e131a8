# Filling a link with a round trip

## Problem

The client's window and the socket options were tuned on loopback. They must also fill a link with a round trip of
0.2 ms or 3 ms.

## Method

`scripts/measure_link.py ROUND_TRIP_MS --gbit 10` joins two network namespaces by TUN devices with an MTU of 65,000 and
relays packets in user space, because the test machine has no `netem`. The link has no loss and an unbounded queue. One
client on 14 cores has up to 14 connections to one node; the congestion control is BBR. Each figure is from one run.

| Round trip | Raw TCP from the node, 1 / 8 streams | Restore of 80 x 2 MiB | Store | Restore of 1 block |
|---|---|---|---|---|
| 0.2 ms | 1.23 / 1.18 GB/s | 0.88 GB/s (71% of the better) | 1.05 GB/s | 2.1 ms |
| 3 ms | 0.92 / 1.17 GB/s | 1.00 GB/s (85%) | 0.96 GB/s | 9.5 ms |

At 25 Gbit/s and 3 ms, raw TCP reached only 0.87 / 1.29 GB/s, a restore 0.75 and a store 1.51. The relay or the busy
machine was the limit, so that run says nothing about faster links.

## First result

Nothing was changed. The window is not the limit: 4 MiB is more than either link holds, and the longer link did no worse.
The rest of the gap was not explained. Fourteen BBR streams that start at once, and uneven ends of their shares, are
the first things to test. A single block takes about three round trips on the 3 ms link, which suggests TCP's restart
after idle time.

## Second pass

The script now alternates raw TCP and kvfence, times each case for 1 s instead of 0.2 s, and sets the congestion control.
The machine was otherwise idle, and raw TCP with 8 streams reached 1.21 to 1.25 GB/s. Each figure is the p50 of one round.

| Round trip | Congestion control | Restore of 80 x 2 MiB, ms (the link needs 134) | Store, ms | Restore of 1 block, ms |
|---|---|---|---|---|
| 0.2 ms | CUBIC | 135, 135 | 138, 137 | 2.2, 2.1 |
| 0.2 ms | BBR | 141, 140 | 139, 139 | 2.2, 2.2 |
| 3 ms | CUBIC | 138, 138 | 144, 146 | 5.2, 5.2 |
| 3 ms | BBR | 144, 173, 184, 150 | 147, 144, 143, 144 | 5.2, 5.2, 5.2, 5.2 |

The 71% at 0.2 ms did not reproduce: the unchanged client took 139 ms with BBR. The likely cause is other load on the
machine that the relay ran on. The gap at 3 ms appears only with BBR, and varies between sets of new connections. That fits
streams whose bandwidth estimates stay low after they start together, but the estimates were not inspected. The client leaves
the choice between hosts to the operator. This link has no loss and an unbounded queue, which favors CUBIC.

These figures include the shared block list and the larger initial receive window of [data-path.md](data-path.md), whose
separate effects on a link were not measured. One block now takes one round trip plus its transfer time.

## A round trip of 20 ms

With [the window](chain-order.md), a restore of 96 blocks of 2 MiB took 840 to 970 ms or was cut, against about 430 ms before. The assumed 10 MB/s of a new client was not the main cause.
Each run is on another connection, whose slow start takes 9 round trips for the first block. The window saw a slow link and grew by one run in each such round, so the slow starts ran one after another.

**The limit.** A socket sends at most 4 MiB in a round trip. One cold run takes 13 round trips (262 ms), and a node with three runs 21 (420 ms). A client that keeps its prefix on a slow link cannot request
all runs before it has seen a rate, which takes the first 9 round trips. So the limit is about 420 ms, and 600 ms for a client's first call.

The simulation's links now have an optional slow start. These are the first five stores on 25 Gbit/s, in ms; a number in parentheses is the prefix of a call that its timeout of 1 s cut.

| Variant | Stores | On 1 Gbit/s, which carries 59 blocks |
|---|---|---|
| Before | (40), (72), 952, (91), (88) | 24 to 40 |
| No window | 350, 353, 507, 423, 433 | 6 to 50 |
| The window grows fourfold in a round without a queue | (40), 952, 789, 974, 931 | 32 to 40 |
| Only a round trip to an idle node can show a queue | (40), 811, 506, 426, 425 | 31 to 44 |
| The same, and twice the remaining time in flight | (64), 630, 508, 426, 426 | 17 to 50, and 4 to 19 of 24 on 0.4 Gbit/s. Rejected. |
| **The fourth row, with the rate measured over single blocks** | 767, 353, 507, 427, 426 | 37 to 47 |

Growth by four times a round's *duration* then overshot on a full link, and a node was suspected. It is now four times the link's *idle* time in that round.

Real processes, in `links --engine-link 2MiB --divisor 1 --nodes 8 --round-trip 20ms` on 25 Gbit/s, patched for 96 blocks and Reno, and without slow start after idle. Single streams
stall on that testbed, also without a window; the cause was not found.

| | First restore, ms | Later restores | First store | Later stores |
|---|---|---|---|---|
| Before, one run | (79) | 906, 713, (69) | (17) | (17), (32), (61) |
| Now, three runs | 760 to 956 | 513 to 777 | 712, 898, (57) | 489 to 657, and once (3) |
| No window, alternately with those | 384 to 522 | 545 to 788, and once (36) | 635, 776, (20) | 737 to 1,000, and three of six cut |

**What remains.** In the simulation a cold run takes 262 ms as a store, but 304 to 700 ms as a restore. The likely cause is the node's send window, which takes the wait in slow start for a queue.
So restores gain less there: 679 to 868 ms from the second call on, against 496 to 749 without a window, and the first one is still cut.
`net.ipv4.tcp_slow_start_after_idle=0` on nodes and engines removes the slow starts after the first.
