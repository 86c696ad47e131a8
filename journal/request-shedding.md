# Shedding requests on a node that lacks CPU time

## Problem

48 nodes on one core served 4 KiB blocks to 400 clients. At 20,000 lookups a second every prefix was a hit. At
160,000, release 0.2.0 delivered 2,900 prefix blocks a second, and 89% of the restores ran to their deadline.
Admission counted only queued payload, and no payload limit was near.

Every figure below is one run on a machine that other jobs loaded, scaled down as above and over loopback. Goodput is
therefore given per CPU second of the nodes.

## Causes

The nodes' counters and a profile of the core showed three.

1. **Work that cannot become a prefix.** The nodes sent 222,000 blocks, of which 89,000 were in a prefix. They also
   answered probes for 462,000 blocks and reserves for 1,025,000, because each truncated restore is followed by a store.
2. **The queue was invisible.** Requests waited in sockets and for the core, and a timeout counted from the handling.
3. **A message is expensive whatever its answer.** 60% of the CPU time is the kernel's receive and send. A restore and
   its store ask about ten nodes each, so 2,000 restores a second cause 40,000 messages.

Reading the scheduler showed two more, which have tests but no measurement of their own.

4. A send grant held its thread until its connection's task ran, behind all tasks with new requests. The thread then
   read many gets for each one that it sent. A backlog under 256 KiB is now sent at once if the windows have room.
5. A delivery report that the thread ran late counted as latency of the link, which shrank the window. Such reports and
   the wait for the thread no longer give latency samples.

## The signal

| Option | Result |
|---|---|
| Lateness of a timer | Not built again; see [load-shedding.md](load-shedding.md). It needs wakeups and a controller for the share to reject, and misses a backlog within one socket. |
| `tcpi_last_data_recv` | Not built. A further system call, and it has only the newest data's age. |
| The kernel's receive timestamp (`SO_TIMESTAMPNS`) | Chosen. It comes with the read, also under TLS, includes the wait for a core, and lets a timeout count from the arrival. Rejecting what has waited too long regulates itself. |

CoDel's test, the lowest delay of an interval, does not work here. A process that gets the core after 100 ms finds
requests of every age, including new ones. Shedding instead starts when 16 requests have waited over 100 ms, across
50 ms or more. That excludes a pause of 150 ms and a CFS quota. The thread then rejects reserves that waited over 5 ms,
and probes and unprobed gets that waited over 20 ms, until no delay has exceeded 20 ms for a second. The thresholds are
first choices.

## Nodes alone are not enough

The first guess was that early rejections would do. But each node rejects independently, so most blocks that are served
lie behind another node's rejection, and the rejections fill the core. After a rejection, a client therefore asks about
one run at a time for a second, and a call ends at its first rejection.

| Nodes | Clients | Lookups/s offered | Prefix blocks per CPU second | Restore p50 |
|---|---|---|---|---|
| 0.2.0 | 0.2.0 | 160,000 | 2,900 | 1,008 ms |
| Shedding, cause 4 fixed | 0.2.0 | 160,000 | 10,500 | 139 ms |
| Shedding, cause 4 fixed | Serial after a rejection | 70,000, about the capacity | 70,500 | 146 ms |
| Final | Serial after a rejection | 160,000 | 70,900 | 209 ms |
| Final | Serial after a rejection | 280,000 | 68,700 | 97 ms |

The last two rows had six generator processes on other cores. Two processes got 76,800 blocks a second at 160,000 on a
quieter machine. When they were short of CPU time, restores timed out in the clients, and goodput was 3,000 to 6,000.
With 800 clients at 280,000, the hit rate was about 0.15, or
42,000 blocks a second of wall time. It was 1.00 in the first second after the generators of the excess were stopped.
When they exited instead, closing 19,200 connections, it took 2 to 3 s.

## 800 clients

`tools/measurements/measure_shedding.py` offers steps of 5 s from 800 clients to 48 nodes on one core. These runs are scaled down, on one machine with 32 cores, with the variants
alternating. Capacity is the best goodput at 50,000, 75,000 and 100,000 lookups a second. All goodputs are thousands of prefix blocks a second, in three runs.

At 250,000 lookups a second, the clients sent 9,000 gets, 3,300 reserves, 2,900 prefix reports and 1,000 pings a second. The first guess had been pings. Each truncated restore is followed
by a store that begins at the node that has just rejected it, and nearly each restore by a report. For a second after a rejection, a client now sends that node no reserves, and
puts 5 s between its reports.

| Change (switches in 8d7ae76) | Capacity | Goodput at 300,000 |
|---|---|---|
| None | 44, 66, 65 | 40, 41, 60 |
| No reserves | 46, 74, 75 | 65, 63, 64 |
| Fewer reports | 62, 67, 61 | 70, 69, 49 |
| Both | 72, 73, 67 | 78, 91, 71 |

The last three rows also have the [window for connections](client-restarts.md). In three of their nine runs the hit rate stayed near 0.87 after the overload. The log of later runs showed why: a saturated node answered no
[address check](unreachable-addresses.md) in time, and left the ring with all its blocks. Time in which a node sheds requests no longer counts towards that. The watchdog could
have the same effect, because its timer waits behind all requests, so a request now counts as progress too. That case was not observed.

| | Before (af6ca0a) | After (0a0f877) |
|---|---|---|
| Capacity | 46, 62, 61 | 70, 78, 70 |
| Goodput at 300,000 | 35, 52, 50 | 101, 104, 94 |
| Hit rate 1 to 2 s after it | 0.99, 1.00, 0.99 | 1.00, 1.00, 1.00 |
| Goodput at 400,000 for 20 s | 40, 46, 56 | 96, 104, 81 |
| Hit rate 1 to 2 s after it | 0.99, 0.34, 0.26 | 1.00, 1.00, 0.94 |
| Nodes that left the ring | 0, 2, 3 | 0, 0, 0 |

Goodput exceeds the capacity, probably because a node then handles more requests for each wakeup. A series that overlapped other load on the host had 57 to 81 at 300,000 with the new code, at
least 75% of its capacity. After 400,000, it needed 3 to 4 s to recover.

At first any rejection withheld the reserves. A bulk store of 2,000 prompts then took 9 to 10 s in three runs of one seed, against 3 s before. Since fdd6f10 only a rejected
read does, and it took 3 s again. **With that commit, goodput [collapsed](results-fdd6f10.md#open-faults) on another machine.** The cause is open.

## CPU time for each request

Instructions of the I/O thread under `valgrind --tool=callgrind`, for 1,000 requests in sequence, of eight 4 KiB blocks each:

| Request | 0.2.0 | Now |
|---|---|---|
| Ping | 14,200 | 6,700 |
| Probe | 48,200 | 25,200 |
| Get | 83,200 | 55,100 |
| Reserve | 87,400 | 70,300 |
| Data and commits | 161,000 | 150,300 |

- Any request started a 50 ms timer, which woke the thread and erased its 256 KiB receive buffer. A node with few requests
  paid that for nearly each. Now only payload starts it, and the watchdog's timer takes a second. This share depends on
  the request rate: it was 3,600 of a ping's instructions and 10,300 of a probe's.
- The [session](node-session.md) has no job queue, which saved 3,900 on a ping and 8,900 on a probe.
- The namespace is hashed once for a batch and not for each key.

These counts exclude the kernel. The 48 nodes' CPU time at 20,000 lookups a second, 0.52 to 0.59 cores, did not change
beyond the noise.
