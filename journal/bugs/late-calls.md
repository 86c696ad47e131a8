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

**Open.** A call must not return while the client can still write to its buffer, so an I/O thread that is preempted or takes a slow page fault inside a copy delays it.
`restore_meets_its_deadline_while_another_thread_is_stopped_in_a_copy` stops that thread with a page protection, and is expected to fail. It would pass if only
the calling thread wrote to the buffer. That was not tried: it needs a further copy, and an awaited call has no such thread.
