# Where a client looks for a block

## Problem

Confirmed blocks were `not_found` in plain use. After six pauses of 1.5 s on 24 nodes, an idle client missed 22 of 559 prompts, and a join whose moves
took over a minute hid 16% of the blocks. A writer could use any node, and each reader guessed which one from its own breakers and timers.
Twelve fixes had each added a timer or a flag to that guess. Their code is in 78f19f5 (`Router::find_route`, `Search`, `scan.rs`).

## Rule

`kvfence_core::location` lists a copy's targets and a block's candidates from the keys and the ring alone. The client adds four rules.

1. A store uses the first target whose breaker is closed. After `NotTarget` it waits for the node's ring if that is newer, and otherwise takes the next target.
   If none is left, it asks those with an older ring again, five times within 0.8 s. Without that, 9 stores failed while 12 of 24 nodes began to drain.
2. A read asks the run's first target, then that of the first missing block's own key, then all other candidates at once.
3. `not_found` needs "absent" from every candidate. Otherwise a failed candidate is the reason.
4. An answer with a newer member revision discards the run's answers once that ring has arrived.

`restore/locator.rs` is the only source of `not_found`. It keeps each "absent" as a pair of a block and a node, so a miss is a test of set inclusion.
The first draft kept one flag for each node, "asked and no failure recorded". Every path that dropped a request would then have had to remember to record a failure.

## Decisions

| Question | Choice | Other options |
|---|---|---|
| Which ring does a call use? | The client's current one. Blocks name nodes by `NodeId`, and a search notes the `ViewId` of its answers. | A ring for each call, which it adopts at a miss, needs failures for removed nodes and a second path for adoption. |
| Which answers does a new ring discard? | All of the run, once none of its requests is outstanding | A ring id in each request restarts one round trip sooner, but every kind of request must carry it. |
| How long does a call wait for a ring? | Until one attempt to fetch that version has ended, and for at most 8 rings. The reason is then `ring_changed`. | At first it waited while any announcement was pending. Each further reply of the same node renewed that, so the call met its deadline. |
| When is that ring fetched? | At once if a call waits for it, with at least 20 ms between attempts | The random delay of up to 500 ms is half of a usual timeout. It remains for announcements. |
| What does a new client do with the ring of a seed without a lease? | It uses it. A seed with a lease replaces it, whatever its history. | The wait of 100 ms for other seeds is gone, because rule 4 repairs an old ring. |
| Are the keys before a slice probed? | No. The candidates depend only on the keys, so a slice's first request can be a get. | 78f19f5 probed them to follow the run's splits. |
| Is a run searched whose first block is absent? | Only once the block before it is located, unless the call allows holes | Most such runs are behind the end of the prefix. A new prompt of 10 runs would ask about 20 runs, and asks about 11. |
| What changes in an overload? | The candidates are asked one at a time, and a rejection ends the search | Asking all at once broke the rule of one request for each call, which `large_ring.rs` tests. |
| What if the ring has no target? | The reserve goes to the run's first member, which checks its own ring | Failing at once would keep a client on the ring of a cluster's first second until its next poll. |
| Is a candidate with an open breaker asked? | If it answers, and either lacks a lease, takes no blocks, or no other target is usable | See below. |

## Slow and paused nodes

A client avoids a slow node so that its blocks are recomputed once and stored on a faster target. A member in `Standby` takes no blocks anyway, so it is asked.
[Two earlier attempts](bugs/misses-during-slow-drain.md) at that failed, because gets took the link from the moves and blocks were lost at the drain's timeout.
The node now refuses gets while its remaining blocks need the link, so only the node, which knows both amounts, decides.

While most nodes stalled, stores got no substitute for 5 s, because that looks like [an overload](bugs/overload-collapse.md). The verdict on the cluster stays,
but a substitute is now judged by itself: it gets stores if its last reply, within 5 s, was not delayed. If those stores overload it, its replies are delayed and they stop.

**A wrong guess.** With one of two nodes 100 ms away, the simulated p99 rose, and the new search looked like the cause. It was the substitute's copies to the distant node:
their unacknowledged bytes held the link's window. The figures are the settled p99 in ms of `Scenario::Delay`, on seeds 1 to 4.

| Variant | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 78f19f5, which deferred the copies | 107 | 101 | 126 | 131 |
| Immediate copies | 136 | 140 | 176 | 218 |
| No moves at all | 107 | 96 | 121 | 127 |
| Moves in flight do not count against gets (chosen) | 93 | 102 | 145 | 130 |

The changed timing also exposed an older fault. As clients left a link of 1 MB/s, its queue fell to 25 to 35 ms before the node knew its rate. Two pings then passed
the threshold of 40 ms and closed a breaker, on 2 of 6 seeds (1 of 12 on 78f19f5). After a late ping, the next must now have queued for under 20 ms. No breaker closed on 12 seeds.

## Maximum age

The writer asks the candidates once for each run, at its first grant, and holds the commits for at most `stall_timeout` or half of the remaining time.
With blocks of 2 MiB a run is reserved in up to 8 pieces, and asking after each would take up to 44 requests instead of 9.
A commit's age is at least the call's, so a copy that is reserved after the question has an origin that is at most its own call's duration older.

A substitute offers its copies to their first target, whose receipt has the older age. But it lacks the keys before a slice, so the run split there and the copies got
another first target: 73 of 84 blocks that were stored again during a pause outlived their maximum age. With a maximum age, a run therefore does not split on a substitute.

A request for ages does not count towards the stall timeout, because it can wait behind the client's own payload. A silent candidate gets a ping instead,
if the client is not writing to it. Its open breaker then spares later stores the wait.

## Cost

A scripted driver answered the state machine at once, for 4,000 restores of 81 to 88 blocks of 8 bytes, in a release build. Cells are the median of five alternating runs
on a machine with more threads than cores, where runs differ by up to 40%.

| Nodes | Missing blocks at the end | Requests, 78f19f5 and now | µs in the state machine, 78f19f5 and now |
|---|---|---|---|
| 4 | 0 | 3.8, 3.8 | 88, 86 |
| 4 | 3 | 5.5, 5.9 | 95, 99 |
| 48 | 0 | 9.9, 9.9 | 115, 120 |
| 48 | 3 | 13.2, 14.2 | 150, 165 |
| 480 | 0 | 10.9, 10.9 | 215, 208 |
| 480 | 3 | 14.4, 15.4 | 249, 286 |

Listing all targets of each run made a hit on 480 nodes about a quarter slower. The first target is now found with one pass over the members.

`kvfence-simulation measure kill pause --compute-time-per-block 20ms` recomputes 210 s for either fault, as on 78f19f5 (one seed).

The client did not become smaller: `state/` has about 700 more lines without tests. The guessing code is gone, but separate steps for reads and writes, the table of timers,
the adoption of rings and the inquiry for ages, which replaces 935 lines of the node, take more.
