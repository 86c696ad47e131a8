# A burst of long calls ends late

- **Found by** an independent tester (a model).
- **Symptom.** The last of 8,000 stores of 2,048 blocks ended 117 to 267 ms late, on free cores; the last of 100 ended 2 to 9 ms late.
- **Cause.** One thread ends the calls of a runtime, and builds and counts a result for each block: 16 million in that burst.

## Naming the nodes made it later

- **Found by** an independent tester (a model). On two cores, the last of 8,000 stores ended 221 to 797 ms late, against 162 to 202 ms in 0.4.0.
- **Cause.** A fallback outcome now [keeps each block's node and result](late-call-lost-its-results.md), which clones an `Arc` for each block.
  In a profile of two bursts, the loop of `BlockResults::create_outcome` took 165 and 170 ms of the deadline thread.
- **Wrong guess.** Ranking the ring for each call is not the cause: `create_fallback_outcome` itself took 13 and 15 ms, and no function of the ranking was among the thread's first 16.

## Fix

- **The outcome is a snapshot.** The state machine numbers the blocks as it settles them, and publishes that number and the prefix in one atomic word.
  `LazyOutcome` keeps the word, ignores later results, and builds the blocks and their owners when they are first read. C reads single blocks, and Python builds the list only for `blocks` or `statuses`.
- **Long calls are counted later,** on the maintenance thread or by the next reader of the metrics.
- **The deadline thread does not wait its turn in the state machine.** An end there still cancels requests and frees the call's tables. If a further deadline is due, the thread
  queues the request for the control thread, and 20 ms later takes the snapshots of the calls that are left.
- **Result.** On three shared cores, the last of 8,000 stores was 396 to 679 ms late before, and 21 to 23 ms afterwards. The three changes were not timed separately.
- **Tests.** `test_burst_of_long_calls_meets_its_deadline`, `blocks_that_are_settled_after_the_end_do_not_change_the_outcome`.
- **Cost.** The stores of a burst that the state machine does not reach in 20 ms report `unknown` instead of `aborted`. An unread outcome keeps its call's keys.
  Rust's public `Outcome` has a `Vec`, so the thread that takes it still builds each block. One thread that takes all outcomes of such a burst pays for all of them.
