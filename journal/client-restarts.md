# Starting all clients under load

## Problem

When [4,000 clients restarted](circuit-breaker.md#4000-clients-on-480-nodes) within 10 s, the hit rate was 0.35 after 60 s, and about 2,000 calls were late.

**All figures below are scaled down and from one machine,** an AMD EPYC with 32 cores, over loopback. The run with 4,000 clients was not repeated.
`tools/measurements/measure_restart.py --clients 360 --rate 27000` starts 360 clients on 3 cores within 2 s. They use 480 nodes with a secret, host names,
host caches and 4 KiB blocks. The full hit rate is 0.867. The script closes no connections of earlier clients. Several clusters ran at once, on separate cores.

## Causes

1. Each client kept 48 handshakes running until it had the whole ring. That loop takes all CPU time, and calls wait behind it.
2. All clients connected in the order of the ring, so they began on the same 48 nodes.
3. A handshake takes a tick every 10 ms, and a thread for its name lookup, so slow handshakes load the client further. 800 clients that connected to 48 nodes
   on one core took 40 ticks for each handshake.

A profile of the nodes was flat. Half of its samples were in system calls, and no function of the handshake stood out.

## Options

The nodes had 3 cores. That proved too few, because no variant reached the full hit rate, but it ranks them. The switches are in commit 96bfc02.

| Connections that no call waits for | Mean hit rate of 24 s, three runs | With each name looked up only once |
|---|---|---|
| 48 at a time, in the ring's order | 0.00, 0.00, 0.01 | 0.27 *, 0.25, 0.34 |
| 48 at a time, in random order | 0.03 *, 0.00, 0.10 | |
| 2 at a time, in random order | 0.43 *, 0.21, 0.22 | |
| At random times within 48 s | 0.05, 0.14, 0.23 | 0.27, 0.46, 0.53 |
| None | 0.42, 0.49, 0.62 | 0.52, 0.59, 0.69 |
| **At random times within 230 s** (runs of 30 s) | 0.40, 0.55, 0.55 | |

\* Three or four of the nine processes got no ring, and so offered no load.

The first guess was that the order was the cause. It is the amount of work: any limit on concurrent handshakes still keeps the CPUs busy. The window is now 1 ms times the
square of the member count, so a cluster with 8 clients for each node opens about 8,000 such connections a second at any size. It also applies after a join, a
lost connection and a new token, and it replaces the limit of 48. Connecting only on demand would leave an idle client without announcements or a way to change its token.

- **Keeping a name's addresses** was rejected. It gains only where many clients share a process, as in the load generator, and it delays a change of address.
- **Counting the node's challenge as progress** (8d7ae76) changed nothing. With 6 cores, 5, 14 and 44 of 10,000 restores ended as `node_stalled`, against 18, 8 and 45.
- Not built: a cheaper handshake, and fewer ticks. With the window, few handshakes run without a call.

## Result

With `--node-cores 0-5 --client-cores 6-8 --seconds 54 --paused-nodes 48`, 48 nodes of one core also pause from 18 to 30 s, and then join again. The commits alternated.

| | Before (af6ca0a) | After (0a0f877) |
|---|---|---|
| Hit rate of the first 15 s | 0.00, 0.04, 0.12 | 0.86, 0.86, 0.87 |
| Worst 3 s after the nodes return | 0.22, 0.27, 0.10 | 0.78, 0.79, 0.78 |
| 15 to 24 s after they return | 0.84, 0.84, 0.78 | 0.85, 0.81, 0.85 |
| Late calls | 1, 4, 2 | 0, 0, 0 |

An earlier series overlapped other load on the host, and is not in the table. In its worst run the new commit fell to 0.20 and had 8 late calls; the old one fell to 0 and had 2,427.

**Still open.** In each run 4 or 5 nodes left the ring because no address check reached them. They were probably resumed nodes that answered queued handshakes, and so shed no request.
And nodes that lack the CPU time for the calls' own connections still lose hits, as the first table shows.

## Late calls

`replay` now samples each thread's wait for a core while a deadline is near, as the fault harness does, and reports `deadline_violations_without_core`. **That wait explained
every late call in the runs of `measure_restart.py` that had this count,** over 3,000 in all. The test is generous, because the wait of any thread counts. It cannot be applied to the earlier run on virtual machines.

The thread for deadlines now has the shortest time slice, so that it runs soon after it wakes. A replay with a deadline of 20 ms shared 2 cores with 32 busy loops. In six runs
of 1,896 requests, the old commit had 15, 4, 15, 3, 0 and 0 late calls, and the new one 0, 0, 5, 0, 0 and 0. The first three runs of each overlapped other load, and the commits also differ in the changes above.
A thread that is preempted while it copies to the caller's memory still delays that call.
