# Goodput at three times the sustainable load

> **Replaced** by [link-scheduling.md](link-scheduling.md) and [client-state-machine.md](client-state-machine.md). Commit d1ccfc7 has the second round; variants A, C and D are a21f23a, d1b53ed and 794735b.

## Problem

The goal is goodput (bytes in usable prefixes) above 90% of the maximum at three times the sustainable load.
[load-shedding.md](load-shedding.md) reached 85% on one node with 256 KiB blocks. A harsher set-up collapsed.
The first four attempts were on the node and failed; the [second round](#second-round-the-client-paces) is in the product.

## First round

Scaled down: `scripts/measure_overload.py 22000 30000 66000`. Four single-threaded nodes share one core; 100 clients
have one connection to each; 64 KiB blocks; 1 s deadline. Each cell is one run of 3.5 or 4.5 s. Low-priority builds
and tests ran on the machine meanwhile, so differences under a factor of two may be noise. The rates divide by a
time that includes the last restore's return, which understates the rows whose calls run to the deadline.

| Variant | GB/s at 22,000 lookups/s | 30,000 | 66,000 | Restores ended by `node_stalled` / `node_suspected` at 66,000 | Hit rate back at 0.8 after |
|---|---|---|---|---|---|
| Before | 1.24 | 0.62 | 0.31 | 381 / 1,608 | 0.5 s (128 KiB blocks, 8 connections) |
| A. Fixed time slices | 1.01 | 1.13 | 0.30 | 207 / 1,681 | 0.5 s (the same) |
| B. A, with a position limit driven by timer lateness | 0.54 | | 0.35 | 275 / 1,417 | 1.0 s |
| C. Adaptive time slices | 1.07 | 0.31 | 0.21 | 0 / 0 | 2.0 s |
| D. C, with a position limit driven by queue wait | 0.60 | 0.53 | 0.58 | 0 / 1,096 | over 2.25 s |
| C on one node with the whole core | 0.99 | 1.17 | 0.65 | 0 / 0 | 1.5 s |
| D on one node with the whole core | 0.96 | 1.11 | 0.71 | 0 / 0 | 2.0 s |

### Three causes

1. **False stalls.** A connection sends up to 4 MiB before it yields. With 100 busy connections on a quarter of a
   core, one pass takes an estimated 800 ms, and clients take 200 ms of silence for a pause. Three reports make all
   clients drop the node. That sheds load, which is why recovery is fast, but it sheds far too much.
2. **Work behind holes.** Without false stalls (C), nearly every call runs to its deadline. Each node has then sent
   the first part of its share, and the prefix ends at the first block that any node did not reach. This fits C doing
   three times better on one node than on four; the wasted bytes were not counted directly.
3. **Slow verdicts.** In D no client saw a stall, yet `node_suspected` ended 1,096 restores. That leaves the monitors'
   verdict on the busiest node, which costs most prefixes when there are only four nodes.

### What was tried

- **A** ("Bound a pass over a node thread's connections to 60 ms") gives each connection 60 ms divided by the number
  of connections. The wrong guess was that this bounds the pass: slices count elapsed time, and while other processes
  hold the core only one slice expires.
- **B** (not committed) refused gets beyond a chain position, which fell by an eighth with each late timer. The stalls
  of A hid any effect.
- **C** ("Shrink time slices while a node thread runs late") divides the slices by the measured lateness. It ends the
  false stalls and exposes cause 2.
- **D** ("Refuse gets beyond an adaptive chain position under overload") holds the mean queue wait at 12% of the
  timeout. It sheds nearly all writes first and has a p50 of 81 ms at 66,000, where C has 1,540 ms. But it halved the
  goodput at the sustainable load in its one run, and its limit rises too slowly afterwards.

None was better at all loads, and all were removed.

## Second round: the client paces

The first round's 25% was partly its own error. On machines that ran nothing else, and with 8 s steps, the same code kept 58
to 92% of its best rate. The script now takes the goodput from the steady part of the timeline.

A node sees only its own CPU. At Tellwick the link is the likelier limit, and a node cannot tell a full link from a slow
reader. Work behind holes is a property of the call, so the client is the place to prevent it, whatever the bottleneck. A
priority queue on the node with a cap on concurrent transfers was designed and dropped: slow readers would hold its slots.

Same set-up on 8-core virtual machines of uneven speed; GB/s read, mean (range) over 4 or 6 runs on several machines. Rows
are comparable within a group, whose variants ran in rotation on the same machines.

| Variant | 22,000 lookups/s | 30,000 | 66,000 | p50 at 66,000 |
|---|---|---|---|---|
| Before | 1.00 (0.73-1.22) | 0.99 (0.91-1.10) | 0.89 (0.76-1.08) | 84-134 ms |
| E. Short passes, no pacing | 0.92 (0.81-1.01) | 0.74 (0.60-0.83) | 0.70 (0.61-0.83) | 1,925-1,974 ms |
| F. Short passes and pacing | 0.93 (0.84-0.99) | 0.93 (0.70-1.08) | 1.17 (1.09-1.36) | 1,450-1,745 ms |
| G. F, and restores stop early when a node reports overload | 0.90 (0.66-1.17) | 0.93 (0.64-1.06) | 0.88 (0.71-1.05) | 492-537 ms |
| | | | | |
| Before | 1.00 (0.84-1.12) | 1.05 (0.70-1.35) | 0.85 (0.56-1.20) | 60-161 ms |
| H. G, no slow verdicts for busy nodes, shedding that lasts 0.5 s | 1.05 (0.89-1.20) | 1.07 (0.92-1.26) | 1.00 (0.78-1.26) | 471-623 ms |
| I. H, and a client sends no store at all for 0.5 s after a report | 1.21 (1.15-1.27) | 1.39 (1.12-1.67) | 1.43 (0.93-1.85) | 532-766 ms |
| | | | | |
| Before | 0.87 (0.73-1.15) | 1.07 (0.76-1.30) | 0.87 (0.53-1.09) | 70-152 ms |
| **J. H, and no store to the reporting node or for blocks that a restore gave up** | 1.00 (0.87-1.11) | 1.21 (0.95-1.43) | 1.11 (0.76-1.55) | 590-762 ms |

Latencies above the 1 s deadline include the wait for the load generator's buffers.

- **Short passes** (E) end the false stalls with a byte budget for the whole pass instead of time slices. Alone they lose
  goodput, as C did, because the false stalls had been shedding load.
- **Pacing** (F over E) gains 67% at 66,000. But every restore then waits out its deadline, even at 1.3 times the capacity.
- **Stopping early** (G) halves that latency and first lost the gain: the shorter queues switched write shedding off, and
  each cut restore offered some 60 blocks to the nodes. H and J take that back.
- I is the fastest and was not kept. One hot node among 48 would stop a busy client from storing anywhere.

With the link as the limit (12 virtual machines capped at 200 Mbit/s, 100 clients, 240 prompts, one run each), no node reports
overload, so this is pacing alone:

| Lookups/s | 2,500 | 3,500 | 5,000 | 9,000 |
|---|---|---|---|---|
| Before, GB/s | 0.147 | 0.174 | 0.184 | 0.130 |
| J | 0.148 | 0.174 | 0.203 | 0.207 |

Writes are not shed there; they use the other direction of the link. Queues in the capped link still cause false stalls.

### Pacing that renewed itself

In J, any restore that took a quarter of its timeout started the pacing. A review showed that latency alone then kept it on:
with 55 ms for each get and a 200 ms timeout, restores fell from 100 blocks to 25 to 52 for good, because each instalment costs
a round trip. Now only an unpaced restore that times out starts it, and one unpaced trial every 3 s renews it. A report of
overload applies only to restores that use the reporting node.

With the links as the limit, that costs goodput: 0.165 and 0.179 GB/s at 9,000 lookups/s, against 0.205 at 5,000. Most cut restores
there end at a false stall, and any trial that does not time out ends the pacing.

### One block for each turn was too little

Alternating with `84ebb64` on an idle machine, three runs each, J was slower just above capacity: 1.04 against 1.25 GB/s at
24,000 lookups/s, and 1.17 against 1.33 at 36,000. A turn of one 64 KiB block wakes the client for each block. Means of eight runs
on four virtual machines, one of them three times slower than the others:

| Least payload of a turn | GB/s at 26,000 lookups/s | At 66,000 |
|---|---|---|
| `88dd7b6`: 4 MiB, no pacing | 0.77 | 0.75 |
| One block | 0.81 | 0.70 |
| 256 KiB | 0.94 | 0.84 |
| **1 MiB** | 0.93 | 1.05 |

The slowest machine had late calls in three of its 16 steps, in each of the first three rows. `replay` does not record whether
the process had a core. The comparison with `84ebb64` was not repeated after this change.

On 48 one-core virtual machines, with one block for each turn, goodput rose with the load: 1.66, 2.84, 3.08 and 3.66 GB/s at 30,000,
60,000, 90,000 and 150,000 lookups/s (one run each).
