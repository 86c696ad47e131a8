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
