# Late calls with full CPUs and long chains

Found in earlier measurements, and by an independent tester (a model).

**Full CPUs.** 48 nodes and up to 1,000 clients shared four busy cores, with a deadline of 150 ms and 12 nodes paused at a time. In three runs, 32 of about 18,000 requests
had a late call. The replay's samples show for each of them that its threads had no core. In another test, 200 restores into new huge-page buffers ended at most 3 ms after their deadline.

**Long chains.** With a core, a lookup of 2^20 blocks returned 85 to 185 ms late. A restore created and freed a search for every run, and the Python binding converted each block's result.
Both now happen on use, and the same call was 39 to 71 ms late on a busy machine.

A call still routed all runs at its start and copied its outcome at its end. If all nodes were unreachable, it also failed every block in one event, and was up to 816 ms late.
It now routes runs as it reaches them, frees the searches of settled runs, and continues in a later event after 4,096 blocks. Python shares the outcome.
On real nodes and a busy machine, 72 such calls were then at most 38 ms late. A block after the first 4,096 that a call did not reach no longer names a node.
The tests are `test_longest_chain_meets_a_short_deadline` and `long_call_whose_blocks_fail_without_a_request_takes_several_events`.

**Many long shards.** An independent tester (a model) found Python's `lookup` of 8 shards of 2^20 blocks 53 to 125 ms late. Each shard had its own deadline, and the times for their starts and ends added up.
The shards now share one deadline, and `lookup` submits 2^18 blocks at a time until a block is no hit. With 150,000 stored blocks, 18 such calls were at most 9 ms late, against 47 to 135 ms before.
The test is `test_lookup_of_many_long_shards_meets_its_deadline`. The cost is a round trip for each further batch, and each batch of a shard counts as a call in the metrics.

**A busy lock.** An independent tester (a model) then saw `test_longest_chain_meets_a_short_deadline` fail now and then. A caller that found the state machine's lock busy waited for 20 ms, and only then built its fallback outcome,
which takes as long again. The two now overlap. On busy cores, 6 of 100 such calls had been late, and none was afterwards. A second run on two shared cores had 19 and 1. The cost is an unused outcome if the state machine ends the call first.

**A preempted copy** delayed its call too. That has [its own entry](preempted-copy.md).

## Five ways to wait for another thread

A review by a model listed them.

| The caller waited for | Now |
|---|---|
| A copy | It [interrupts](preempted-copy.md) the copy. |
| Other calls' decisions and all due timers, which it ran after ending its own call | `State::end_call` leaves those to the next event. A call's *start* still runs the due timers. |
| Mutexes | The access count is atomic, the metrics are only tried, the ring's owners are an `ArcSwap`, and the deadline table is skipped after the deadline. The input queue, the list of listeners and, at a call's start, the deadline table still have one. Each is held for an insertion or a removal. |
| The callback thread, for Python's completion queue | The thread that releases the memory writes the eventfd. Rust's `on_done` callbacks still run one after another. |
| The GIL | Unchanged: a Python call cannot return without it. |

The first test of a mutex is `calls_end_in_time_and_are_counted_while_a_reader_holds_the_metrics`.

Six late calls of the release check had no known cause. The client now logs when each late call got its outcome, was released and was delivered (`late_call_names_the_step_that_delayed_it`).
