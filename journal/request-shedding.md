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
