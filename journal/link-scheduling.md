# Serving a full link

## Problem

Version 0.1.0 admitted every get, and each connection wrote as fast as its socket allowed. A full link was therefore shared by all
connections at once, so all restores became late together. With a hot prefix that offered one link 0.7, 1.5 and 3 times its rate,
complete restores used 0.68, 0.29 and 0.00 of it. A tenant's share was its share of the connections. The only load signal, a late timer on
the I/O thread ([load shedding](load-shedding.md)), did not see the link at all.

The node has to keep the backlog in its own queue, where it can order and refuse it, without letting the link run dry. It does not
know the link's rate, which can change, and a delay may be at its own link, at a client's link or in a paused reader.

## What holds payload back

Only the last option was built.

| Option | Why not |
|---|---|
| Pace to a configured rate | A rate that is 3% too low wastes the link, and one that is 3% too high builds a queue without limit. It needs a setting. |
| A fixed number of sending connections | A small get fits in its socket at once, so it never counts as sending. On a long route a fixed number cannot fill the link. |
| Bound the bytes in the node's own qdisc (`SO_MEMINFO`) | It separates the node's link from the clients' exactly, but sees nothing behind a container's veth or a hypervisor's limit. |
| Transmit timestamps | The same, and each write costs a message on the error queue. |
| **A node-wide window of unacknowledged bytes (`SIOCOUTQ`)** | It works wherever the queue is. It needs polling, once a millisecond for each connection with payload in flight. |

The window follows the *lowest* latency from turn to acknowledgement in each 20 ms. A queue at the link delays everything, and a slow
reader only itself. Above the target (1.5 times the base latency plus 2 ms) the window loses the excess; below it, a full window grows by the
ratio. Bytes that slow readers hold are thus replaced without being identified. A standing queue hides the base latency, so twice a second
the window drops to a quarter until one turn has been granted. The rate is the median of the last five intervals with a queue.

Each client host has the same estimator. Otherwise a node whose only reader has a slow link would conclude that its own link is slow,
and refuse everyone else. The node's estimator believes only a queue that delays three hosts.

## Order

Turns go to the tenant with the fewest bytes (start-time fair queueing), then to its oldest get. A turn also needs its connection's
thread, which runs one at a time, so the same order holds when the CPU is the limit, and threads do not wait for each other.

## Simulated

`cargo test -p kvfence-node --test schedule -- --nocapture`: a virtual clock, deep queues, no congestion window, timers of 1 ms, 400 connections
of 100 hosts, gets of 8 blocks, three times the link's rate. The *error* is a get's latency minus the announced wait and its own time on the link.

| Case | Link busy | p99 of the link's queue, ms | p99 of the error, ms |
|---|---|---|---|
| 25 Gbit/s, 2 MiB | 1.000 | 5.4 | 8.5 |
| Both divided by 64 | 1.000 | 5.9 | 9.8 |
| The same, one client host | 1.000 | 5.9 | 19 |
| 2 s after the rate fell 100-fold (a get takes 34 ms) | 1.000 | 5.9 | 28 |
| 0.5 s after it rose 100-fold | 1.000 | 5.3 | 3.0 |
| 3 s after the round trip rose to 20 ms | 0.975 | 28 | 33 |

A light tenant's p99 went from 6.4 to 10.5 ms beside a greedy one on a full link, and stayed at 6 ms on a full thread. Beside two slow, paused
or dead hosts that requested half of the link, the others' p99 at light load was 10 ms, and under overload the link was 0.999 busy or more.

Each of these changes was measured by itself, in this order:

| Change | Before | After |
|---|---|---|
| A host's window also applies while the link is saturated, with the link's latency as its base | Two slow hosts filled the window: link busy 0.31 | 1.00 |
| The three hosts may be seen over two latencies, not within one interval | After a 100-fold drop one get outlasted an interval, and the rate was never corrected | Corrected |
| That evidence does not last a second, as it first did | One late acknowledgement of a fast host made two slow ones the link's rate: the others' wait 307 ms | 5 ms |
| A connection lets later gets pass at half of the window, not a third | Error with one host 34 ms; p99 at a load of 0.7 46 ms | 19 ms; 44 ms |

## Measured

Eight nodes behind `tbf` at 50 MB/s with a deep queue, 256 KiB blocks, 100 clients on one host, no host cache; scaled down, one run on a busy machine.

| Offered load | 0.7 | 1.5 | 3 |
|---|---|---|---|
| Complete restores over the link's rate, 0.1.0 | 0.68 | 0.29 | 0.00 |
| Now | 0.68 | 0.95 | 0.95 |
| Link busy | | 0.999 | 0.998 |
| Median bytes in the qdisc, over the rate | 2 ms | 3 to 5 ms | 3 to 5 ms |

The missing 5% under overload are packet headers.

### A greedy tenant on one thread

One tenant keeps 48 restores of 32 MiB in flight over 768 loopback connections, and a light one restores 32 MiB at a time. In 0.1.0 its
p99 was the 1 s deadline. The simulation passed from the start, and real sockets did not. Three causes were found in this order. Their single
runs were on a busy machine and are not comparable, so what each fix gains by itself is not known.

| Cause | Fix |
|---|---|
| A write that met a full socket continued outside the shares. | It asks for its thread again (`resume_turn`). |
| Readers that waited for a core looked like a full route. The turns shrank, and choosing each scanned all 768 connections. | Sorted candidates, and a target delay of 20 ms within one host |
| Each connection with a queued get sent a keepalive every 20 ms, which took most of the thread. | The client sends one for each node. |

With all three, on a quiet machine, the light tenant's p99 without and with the greedy one was 12 and 15, 13 and 13, and 16 and 12 ms.

### Loopback

`kvfence-bench compare` with a 4 GiB working set and steps of 2 s, medians of three alternating runs, with the new client and without a host cache.

| | 0.1.0 | With the scheduler |
|---|---|---|
| Reads, GB/s | 46.4 | 39.3 |
| Node CPU-s/GB | 0.144 | 0.187 |

No function stands out in the node's profile; it switches tasks more often. The client's I/O threads made about 20 times the `futex` calls, so part of the
loss is the client's. After these runs, connections within one host went from a report each millisecond to one in 10 ms, and to fewer yields and larger writes.

## Limits

[send-window.md](send-window.md) has later changes to the window, and removes the rule that lets later gets pass.

- A thread's shares count only payload that it sends. Uploads and requests are not charged to their tenant, and a saturated thread sheds every tenant's writes.
- A connection sends one block at a time, so a tenant can wait for one block of another tenant that shares its connection.
- Choosing a turn and forecasting a wait take time in proportion to the connections that have a backlog.
