# Shedding writes on an overloaded node

> **Replaced** by [the backlog of link-scheduling.md](link-scheduling.md) and by [request-shedding.md](request-shedding.md). Commit d1ccfc7 has this design.

## Problem

A node beyond its capacity should spend its time on reads, and a node below it must refuse nothing. It needs a
signal that separates the two and costs no CPU while idle.

## Options

| Signal | Result |
|---|---|
| Time that a get waits in its connection's queue | Not built. One slow client raises it, and clients keep most of their backlog on their own side. |
| CPU utilization | Not built. It is high under healthy load and low on a throttled or oversubscribed core. |
| Lateness of a timer on the I/O thread | Chosen. It is the time of one pass over the thread's ready connections, whatever the cause. |

A request starts a 50 ms timer unless one is running. After four consecutive timers that are more than 20 ms late,
the thread refuses new puts. One timer that is on time ends the shedding, and a pause of the process delays only one.
The same timer detects a stuck thread: if it has not fired after 5 s, the node stops its heartbeats. The thresholds
are first choices and were not tuned. The signal does not see a saturated network link.
[overload.md](overload.md) later added a second sign of a backlog and made the shedding last longer.

## Measurement

Scaled down: one node with `--threads 1` and 4 GiB, 100 clients, 256 KiB blocks, 50 prefilled prompts of the
`tellwick` workload, loopback, copying sends, LRU. Each row is one 5 s run, in this order, on the same node.

| Lookups/s offered | Read GB/s | Prefix hit rate | Writes accepted | Restore p99 |
|---|---|---|---|---|
| 3,000 | 0.69 | 0.86 | 100% | 78 ms |
| 6,000 | 1.28 | 0.87 | 100% | 103 ms |
| 9,000 | 2.06 | 0.86 | 27% | 827 ms |
| 12,000 | 1.96 | 0.74 | 18% | 1,057 ms |
| 30,000 | 1.75 | 0.31 | 24% | 1,999 ms |
| 3,001 | 0.62 | 0.87 | 100% | 42 ms |

"Writes accepted" includes blocks that were already present. Nothing was shed up to 6,000. At 9,000 the node shed
writes and kept its hit rate. At 30,000 it delivered 85% of its best read rate. There was no run without shedding,
so the table does not show what shedding gains by itself.
