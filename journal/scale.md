# Scale

> **Partly replaced:** the verdicts (d1ccfc7) and the advice and checks (a434820) in these runs gave way to [circuit breakers](circuit-breaker.md).

[scale-0.2.0.md](scale-0.2.0.md) has the figures of that release and describes the machines. All sections but the last are from protocol 1. Each row
is one run, with 64 KiB blocks, 48 one-core nodes and 400 clients on separate virtual machines unless it says otherwise.
The machines differ in speed by up to a factor of 2, and the seed decides which of them hold the popular prompts, so only
large differences count.

## False alarms under plain load

At the peak request rate, two runs with 24,349 requests had 17 blocks with `node_stalled`, although no node had a fault.
In the second run the nodes' kernels counted 7 retransmission timeouts. Linux's minimum for that timeout is 200 ms, which
equals the stall timeout: a loss that fast retransmit cannot repair always looks like a stalled node. Loopback had hidden
this. To make it measurable, the nodes dropped 0.3% of the packets that they sent, for 15 s at the peak rate:

| Variant | Stalled blocks | Requests | p99 |
|---|---|---|---|
| As it was | 23 | 4,960 | 247 ms |
| A ping on the same connection after each 50 ms of silence | 12 | 4,311 | 238 ms |
| `net.ipv4.tcp_rto_min_us=40000` on all machines | 0 | 4,630 | 129 ms |
| **`TCP_RTO_MIN_US` of 50 ms on kvfence's sockets** | 3 | 4,875 | 109 ms |

The guess behind the ping was that its reply would expose the gap and cause a fast retransmit. It removed half of the
alarms and none of the tail, so it was dropped. The socket option was chosen because it needs no privilege; 50 ms stays
above a peer's 40 ms ACK delay. A longer stall timeout would break the 250 ms bound on a restore from a paused node.

The first three rows ran on 44 to 47 nodes, because the restart script started some nodes before their predecessors had
released their memory. One more run with the sysctl is left out of the table: one machine was slow throughout, the
monitors avoided it, and 60 blocks stalled.

With the option and no injected loss, 4 blocks stalled in 16,591 requests, and no monitor issued a verdict. That is 0.24 for
each 1,000 requests, down from 0.70, but the counts are too small to prove a gain. The cause of the rest was not found. The
hosts took up to a fifth of a client machine's core away, so a descheduled virtual CPU is the likely one.

## Verdicts in overload

At 90,000 lookups/s the busiest machines have no CPU left. The most that these 48 nodes delivered with this mix was
3.4 GB/s. The first version delivered less, because it avoided its three slowest nodes. Those tend to hold popular prompts,
and each avoided node ends every chain that passes through it.

| Variant, 90,000 lookups/s | Read GB/s | Prefix hit rate | p99 |
|---|---|---|---|
| As it was: at most 3 of 48 nodes avoided for slowness | 2.59 | 45% | 444 ms |
| A stall verdict needs 100 ms without service | 2.23 | 38% | 352 ms |
| Stall timeout 5 s, so slow verdicts only | 2.93 | 50% | 856 ms |
| No slow verdicts, with the 100 ms rule | 3.31 | 58% | 541 ms |
| Neither kind of verdict, stall timeout 5 s | 3.39 | 63% | 1,008 ms (median 913 ms) |
| **No slow verdict while more than 3 nodes are slow or stalled**, with the 100 ms rule | 3.30 | 58% | 631 ms |

All rows but the first had the shorter retransmission timeout and a newer placement, and the fourth and fifth ran on 47 nodes.

The first guess was that stall verdicts caused the loss, because there were 189 of them in one run at 120,000 lookups/s and
each makes 400 clients reconnect. The second row refutes it. The 100 ms rule has no measured gain in goodput; it stays
because a node that has just served a client is not stalled. The stall timeout itself is useful in overload: it costs
2% of the goodput and cuts the median from 913 ms to 184 ms.

**Not solved:** between the peak and full overload, one to three machines saturate and are avoided as designed. At 60,000
lookups/s one seed gave a prefix hit rate of 86% (p99 222 ms), and another 58% (p99 252 ms) with the two slowest machines
avoided. At 75,000 it was 45% and 2.2 GB/s, which is less than at 90,000. A verdict is all or nothing. Shedding only a share
of a slow node's requests would keep its capacity; that was not built.

The run with the recorded history shows the same effect at the peak rate. Its requests are a third as long and its busiest
machines ran at 80-92% CPU. Of 13.1 million requested blocks, 123,400 had `node_suspected`, and the monitors' logs have slow
verdicts in every minute from the second on.

## Ring refreshes

Every node announces a ring change on every connection, and a client fetches the ring from the node that announced it
last. All clients therefore asked the first announcer within milliseconds. By arithmetic, 4,000 clients on 480 nodes would
give that node 4,000 handshakes (0.21 ms each) and 120 MB to send, about 1 s of work. A client now waits a random time of up
to 1 ms for each member, at most 500 ms. The nodes learn of a change over one heartbeat interval, so the requests spread over
them. Fencing does not depend on the delay, because leases bound it.

With 400 clients on 480 local nodes, the busiest node's CPU time in the 3 s of a join went from 60-70 ms to 40-60 ms, which is
close to the clock's resolution. The last client had the ring after 0.5 s instead of 0.1 s. The gain at 4,000 clients is
calculated, not measured.

Lazy connections were considered and not built, although they would have softened the failed start below. A client with one request a second reaches nearly every node within
minutes, so they would save no memory, and first requests would pay for a handshake.

## 4,000 clients on 480 nodes

Ten nodes ran on each one-core machine, and 200 clients on each of 20 others. etcd handled the 480 nodes with 0.45 cores and
270 MB for each member, before any client connected. Starting all clients in the same second failed twice: 40,000 handshakes
for each core took longer than the 5 s handshake timeout, and the load generator gave up without a ring. With a core for each
node that start would be a tenth of the work.

A third attempt, with all changes above and 4 KiB blocks, started one machine's clients every 3 s. The first machines
completed their prefill, but eight of the 20 got no ring. The other 2,400 clients had a prefix hit rate of 1.7% and no wrong
hit. 641 calls returned more than 50 ms after their deadline, the latest by 260 ms; `replay` does not record whether
their process had a core. At least 16 epochs ended, and the cluster did not recover while the clients ran.

The suspected cause is a feedback loop, which was not isolated. A client that sees a stall closes its connection, and
readmission costs three handshakes (probe, ring, data). Probes repeat at most 500 ms apart and without jitter. On a node with
no spare CPU that load causes the next stalls. Next to try: keep the probe's connection for data, fetch the ring over an open
connection, let the probe interval grow with the ring, and limit each client's concurrent handshakes.

Three changes followed from reading the code after that run. Deadline timers had shared their thread with every probe and
ring refresh, which can explain the late calls; they now have their own. Nodes that return together share one ring
refresh, and probes have jitter.

### Three more attempts

The same machines, 4 KiB blocks, the peak request rate, no prefill, and one machine's clients started every 2 or 3 s. One run each.

| Change, cumulative | Machines whose clients got a ring | Prefix hit rate before the collapse | Collapse after | Late calls |
|---|---|---|---|---|
| A readmission keeps the probe's connection; the probe interval grows with the ring | 17 of 20 | Only 2 machines' statistics were kept | 12 s | Not kept |
| A stall verdict is checked by a ping on the idle connection, and the ring by another | 20 | 0.50 to 0.62 | 15 s | 112 of about 13,000 requests |
| About 16 nodes announce a ring change to a client, not all 480 | 20 | 0.54 to 0.79 | 31 s | 359 of about 20,000 |

All 1.92 million connections now open, and no hit was wrong, but **the cluster still collapses and does not recover while the
clients run**. In the second run the logs show the order of events: the machine with one of the two monitors lost its leases,
and the collapse came a second later. A verdict is 4,000 packets from one node, and there ten nodes and the software tunnel share
a core; the tunnel took twice the CPU of all ten. In the third run the same machine stopped answering. The client machines had
load averages of up to 26 on 4 cores, which may explain the late calls; `replay` does not record that.

Next to try: more monitors in a large ring, each for a part of the clients, and keeping the connection after a client's own stall.

### Protocol 2, at ten times the peak rate

The target is 300,000 lookups/s of 4 KiB blocks through the loss of 48 of the 480 nodes, with no late call. **Both runs missed it.**
Each lasted 60 s, without host caches, and a partition cut off the machines of 48 nodes after 20 s. The client machines
connected in turn over about 30 s. Both runs include the limit of 48 concurrent handshakes and the eight relays of advice.

| | 851da25 | b37dca4 |
|---|---|---|
| Smallest check of bandwidth | 64 KiB | 16 KiB |
| Node machines | 120 with 2 cores and 4 nodes | 80 with 2 cores and 6 nodes |
| Client machines | 80 with 2 cores | 50 with 4 cores |
| Clients | 3,500; ten shards missed the start time | 4,000 |
| Lookups/s | 262,200 | 299,700 |
| Wrong hits | 0 of 8,661,368 | 0 of 9,546,187 |
| Requests | 157,555 | 180,064 |
| Late calls | 696 | 14 |
| Longest restore; longest store | 10,551 ms; 5,210 ms | 1,020 ms; 1,204 ms |
| Prefix hit rate in the first 2 s | 0.73-0.78 | 0.87 |
| From 11 to 19 s | 0.62-0.68 | 0.60-0.62 |
| Until the ring removed the lost nodes | 0.35-0.37 | 0.30-0.31 |
| In the last 15 s | 0.46-0.49 | 0.45-0.48 |
| Reachable nodes that lost their lease | 0 | 0 |

The cluster no longer collapses. The two runs differ in their machines, so they do not show what the smaller check gains.

**Late calls.** In the first run, 693 were on one machine that had no idle time for 17 s, with about 30% steal time. The second run
has no such explanation. All 14 were awaited stores, and a real-time thread on each core of each client machine was never delayed by
more than 30 ms. Six were on a machine with 22-35% CPU use, where no request was dispatched more than 14 ms late. **The cause is open.**
An awaited call ends on the one timer thread that all clients of a `Runtime` share. That thread also waits for each client's lock and runs
queued events, and its run-queue delay was not recorded. On one machine, with 35 clients in a process, 480 nodes, 48 of them paused and a
timeout of 60 ms, the largest overrun was 4 ms.

Since abe1996 and dd85cf1, deadlines have a thread of their own. **No run of 4,000 clients followed, so it is not known whether that removes the late calls.**
On e0656a9, 400 clients on 48 nodes had no late call in two runs with six nodes cut off. With a timeout of 60 ms, the longest call took 69 ms.

**Hit rate.** It falls before any fault. In the second run, 96,893 blocks had `node_suspected`, about one for every second restore. Most advice
named the nodes of seven machines. Those stayed at 67-91% CPU use, with 13-25% steal time, while clients avoided them; the median machine
had about 40%. The probable cause is the checks themselves. A node's normal load here is 1.3 MB/s, and one readmission check of 16 KiB from each of
4,000 clients is 66 MB. Traffic was not measured by kind. Next to try: let a node refuse checks beyond a share of its usual traffic.

For comparison, 400 clients on 64 nodes at the peak rate had a prefix hit rate of 0.86, p99 35 ms and no late call in 60 s (851da25; 16 one-core node
machines, no fault).
