# A burst of long calls ends late (open)

- **Found by** an independent tester (a model).
- **Symptom.** The last of 8,000 stores of 2,048 blocks ended 117 to 267 ms late, on free cores; the last of 100 ended 2 to 9 ms late.
- **Cause.** One thread ends the calls of a runtime, and builds and counts a result for each block: 16 million in that burst.
- **Not fixed.** An end would have to take constant time. The outcome would then be built from `BlockResults` when it is first read, and the metrics and reports, which count blocks, later.
- **Test.** `test_burst_of_long_calls_meets_its_deadline` is an expected failure.

## Naming the nodes made it later

- **Found by** an independent tester (a model). On two cores, the last of 8,000 stores ended 221 to 797 ms late, against 162 to 202 ms in 0.4.0.
- **Cause.** A fallback outcome now [keeps each block's node and result](late-call-lost-its-results.md), which clones an `Arc` for each block.
  In a profile of two bursts, the loop of `BlockResults::create_outcome` took 165 and 170 ms of the deadline thread.
- **Wrong guess.** Ranking the ring for each call is not the cause: `create_fallback_outcome` itself took 13 and 15 ms, and no function of the ranking was among the thread's first 16.
- **Not fixed.** `BlockOutcome::member` is public and promised. Only the outcome that is built on its first read removes the cost.
