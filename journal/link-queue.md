# The queue of a node's own link

## Problem

A node whose link carried 100 to 400 kB/s behind a deep queue filled that queue with its own payload. Its heartbeats timed out, and it lost its epoch and all blocks.
[Four constants on the trials](bugs/trials-delay-heartbeats.md) made that rarer, and left clients avoiding the repaired node. The send windows bounded nothing there:

- The link has no window until its queue has delayed three hosts.
- A connection without an acknowledgement for 50 ms counts in no window. On such a link that is every connection, so each got further grants.
- The least window is 64 KiB, and the latency of that window is then taken for a longer route.
- A client closes a silent connection, but its packets stay in the queue.

Each of these guesses whether a delay is the reader's or the link's.

## Design

**The link sends in order, so an acknowledgement proves that all earlier payload has left its queue** (`schedule/link_queue.rs`). What was granted after the newest acknowledged byte may still be there.
While that payload is older than 100 ms and four round trips, or exceeds what the link has carried in that time, the only further grant is one probe of two segments. Behind a dead reader, the probe passes
at once and empties the queue. The send windows stay, because they aim at 2 ms and decide between tenants. This bound does not act while they work.

| Other change | Why |
|---|---|
| A grant whose socket was full ends when the queue is full | One socket with a grant of 2 MiB keeps two packets of 64 KiB in the queue, which is 1.4 s at 100 kB/s |
| A transaction on an open connection to the coordinator may take 2.5 s, as one to etcd | What a socket took before the first late acknowledgement cannot be taken back. That queue was up to 2.7 s. |
| The node times the trials: all zeros end 500 ms after the first, or when the limit does, and the next trial starts 1.5 s after that one. Two hosts take part. | A trial of fixed size is 42 s of one link and too short for another. A slow client now stops as soon as a faster one has refuted the limit. |
| Clients check a slow link four times as often | The node refuses what it does not need, and a repair shows sooner |
| Only a period's rate including its idle time raises the limit | A shaper's burst of 256 KiB otherwise looks like a repair |
| Stalls behind a slow link leave no hold time | Each multiplied it by 4, so a repaired node stayed unused for up to 30 s |

| Option | Why not |
|---|---|
| A priority for heartbeats | A token bucket and most switches ignore it |
| A window of the limit times 100 ms | The limit is known 600 ms too late, and a node that only moves blocks never has one |
| A window of the bytes acknowledged in the last 100 ms | A shaper's burst would enter the queue a second time, and every idle link would start slowly |
| A heartbeat waits for its whole lease | etcd loses transactions in an election, and those [must be repeated soon](bugs/slow-etcd-leader.md) |
| The node sends zeros unasked | Its connections would need timers, and it does not know which limit clients find slow |

These were reasoned through and not built.

## Results

Nine real nodes each had a network namespace, with etcd or the coordinator. Twelve clients restored 24 blocks at a time. Three nodes were limited to 100, 200 and 400 kB/s for 30 s
(`tbf burst 256kb limit 64mb`), while a node joined and another drained. Four runs shared two cores. Each cell has four seeds that were not used before.

| Blocks | Measure | ed770e7e | Now |
|---|---|---|---|
| 32 KiB, 40 restores a second | Runs with a lost epoch | 0 | 0 |
| | Longest queue | 1.5 to 2.5 s | 0.7 to 1.8 s |
| | Last failed restore after the repair | 10.6 s to over 12 s | 0.8 to 1.3 s |
| 256 KiB, 12 restores a second | Runs with a lost epoch | 4 | 0 |
| | Longest queue | 1.5 to 2.8 s | 2.0 to 2.7 s |
| | Last failed restore after the repair | Over 12 s | 0.3 to 0.9 s |

The longest queue now occurs in the first seconds, and is then under 0.6 s. Before, it returned with every trial.

With the bound and the timed trials alone, one of four runs still avoided the node for 8 s, which the hold time caused. With that fixed too, one of four runs with blocks of 256 KiB
lost an epoch: the first grants kept the queue over 1 s for 6 s. The first two rows of the table of changes followed together, so their gains were not separated.

On a client link of 40 Mbit/s beside a faster host, trials left restores 0.41 of the link while a node without a limit still sent zeros, and now leave over 0.85 (simulated).

Eight further runs with four more seeds passed on the final bound: no lost epoch, and the last failed restore was 0.4 to 1.2 s after the repair.

## Wrong guesses

| Finding | Cause | Change |
|---|---|---|
| A restore over a round trip of 80 ms took 2.58 s instead of 2.42 s | The maximum delay had 1.5 round trips, and a client's window queues three at its own link | Four round trips |
| One of 400 clients closed its breaker during a delay of 100 ms | Trials raised the limit, and that client had made no call, so no ping could be late | The replies of link checks enter the baseline |
| At 244 kB/s in both directions, clients kept meeting the node | The guess was that they abandon their gets before those count as late. Two ways to count them shortened nothing. | None. The first is the commit "Count abandoned gets as late". The queue was on the incoming side. |

## A slow link against a crash

Scaled down by 64, on four cores, one run for each of the seeds 1, 2 and 3. The fault begins at 4 s:
`kvfence-bench links --systems kvfence --loads --no-search --nodes 8 --process-per-host --node-memory 32GiB --warmup 15s --timeline 24s --compute-time-per-block 12ms --reference skip --fault limit=1.25@4s:1`.

| Fault | Longest restore from 5 s after it on, ms | Computation in the whole run, GPU s |
|---|---|---|
| `kill@4s:1` | 55, 60, 65 | 306.7, 310.1, 327.9 |
| A twentieth of the rate | 57, 62, 64 | 309.0, 311.2, 324.8 |
| A two-hundredth, which is 244 kB/s (seeds 2 and 3) | 1,004, 241 | 313.9, 327.0 |

The simulation still shows more recomputation than for a crash (16 nodes, 12 s, no host caches): 121 GPU s at a twentieth and 130 at 1 MB/s, against 108. With periods of 70 ms instead of 200 ms it was 115 and 126.
So no faster detection closes the gap: a crash resets its connections at once, and a slow link has to delay gets before anything shows it. Over 90 s with 8 nodes the excess is 2 and 5%.
Only using the link's remaining rate could offset it, by moving its hottest blocks to their substitutes. That was not built.

## Limits

- Nothing bounds the incoming queue. [incoming-queue.md](incoming-queue.md) has what fills it, and why it ended epochs.
- The payload that sockets have taken within the first 100 ms of a slow link is beyond the node's control. If the queue holds over about 4 s of it, the node loses its epoch, as behind any other traffic.
  At 100 kB/s that is three connections with large gets.
- After payload has been late, the window grows by a quarter in each round trip. From two segments to 4 MiB that takes 33 round trips.
- A ping's payload no longer measures a link that has no limit.
