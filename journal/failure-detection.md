# Failure detection

> **Replaced** by [node-health.md](node-health.md), and then by [circuit breakers](circuit-breaker.md). Commit 746fb54 added this design, and d1ccfc7 has its last release.

## Problem

The ring needs 6 to 9 s to remove a paused node. At peak load a fifth of the restores touch it, about 70 a second, and
each would wait for its whole deadline. A circuit breaker in each client is not enough: a client makes about one request
a second, so 400 clients would each pay one stall over the next 5 to 20 s, which is far more than 1% of the requests.

## Options

| Design | Paused | Cut off from clients only | Slow | Idle cost |
|---|---|---|---|---|
| Each client pings each node | Yes | Yes | No | 19,200 pings per interval |
| Nodes ping each other and gossip | Yes | No | No | Small, never zero |
| **Clients report to two monitor nodes** | Yes | Yes | Yes | None |

Only the last was built; the other two rows are reasoning. Clients already hold a connection to each node, so a monitor
reaches all of them without any gossip. A report compares the nodes of one restore with each other, which cancels out the
client's own load.

## Details that mattered

- **Silence is counted in timer ticks.** With elapsed time, a client that was itself paused would blame every node on waking.
- **Restores are sampled before their outcome is known.** Sending only complaints gives the monitor no denominator.
- **A slow node must also be 10 ms slower.** A hit saves a second, so avoiding a node to save 3 ms is a loss. The same
  argument holds at 40 ms; the rule exists for a node that is so slow that its queue grows.
- **A slow node answers probes**, so probes cannot readmit it. It is held out for a doubling time instead, and each retry
  costs some tens of slow restores. A node that has recovered can therefore stay unused for up to 16 s.

## First measurement

`scripts/measure_node_failure.py FAULT --seconds 4`: 48 nodes, 400 clients, the peak request rate, 64 KiB blocks. p99 is the
median over half-second intervals.

| Fault | p99 before | p99 from 1 s on | Longest restore | Restores that stalled | Prefix hit rate before, during |
|---|---|---|---|---|---|
| Paused | 3.4 ms | 3.4 ms | 221 ms | 5 | 0.865, 0.772 |
| Cut off | 2.8 ms | 3.2 ms | 221 ms | 5 | 0.867, 0.758 |
| Running a tenth of the time | 3.9 ms | 3.5 ms | 220 ms | 5 | 0.868, 0.781 |

Only five restores waited out the stall timeout; the monitors' notice ended the others. The slow node had one bad interval
at its first readmission, when 400 clients reconnected to it at once.

`scale.md` has the behaviour between separate machines, which changed the thresholds.

## A slow node that stalls

With those thresholds and a 16 s fault, the slow node's median interval had a p99 of 218 ms and 64 restores stalled. After
its first hold, 400 clients reconnected at once, it stalled under their handshakes, and a stall verdict has no hold, so
they came back at once. A stall soon after a slow verdict now doubles the hold. The median returned to 5.3 ms, with 8 stalls
(one run each). The first measurement had been too short to show this.

## Measuring a node while it is avoided

The doubling hold had three costs: a recovered node stayed unused for up to 16 s, which failed the soak scenario; each retry
cost real restores (287 ms at worst); and each verdict closed 400 connections. All three come from having no evidence about
a node that nobody uses.

| Source of evidence | Verdict |
|---|---|
| Pings | Not built. A node with a tenth of its bandwidth answers them at once. |
| A small share of real restores | Not built. To keep p99, the share gives under 3 samples a second, so recovery takes seconds. |
| A synthetic transfer from each client | Not built. 400 clients would load the node more than its traffic does. |
| **Shadow restores** | A client fetches what a restore skipped and discards it. No caller waits, and the load is below normal. |

The hold is now 500 ms, a slow shadow restore renews it, and the connections stay open. With a node that runs a tenth of the
time for 8 s, the longest restore after the first second took 18 ms, and the hit rate was normal after the fault (one run).

The median p99 during such a fault is 1.65 times the normal one, in two runs. The likely cause, not isolated, is that each renewal is
400 packets from a monitor that also serves blocks.

The wrong guess was that this also suits a node that is slow only from its load, by switching its traffic on and off. Four
nodes just above their capacity then lost 0.2 to 0.3 of the prefix hit rate, with 210 to 550 restores of about 1,400 ended by
`node_suspected`. Such a node recovers as soon as it is avoided, and a faulty one does not. So a recovery within 1.5 s now
exempts the node for a minute. The price: a node that is faulty for under 1.5 s and then for longer is not avoided in that minute.

A readmission took three handshakes: probe, ring and data. The probe's connection is now kept for the calls. That also ends a
loop in which a handshake longer than the stall timeout kept a busy client off a node for good.
