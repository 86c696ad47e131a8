# A burst of long calls ends late (open)

- **Found by** an independent tester (a model).
- **Symptom.** The last of 8,000 stores of 2,048 blocks ended 117 to 267 ms late, on free cores; the last of 100 ended 2 to 9 ms late.
- **Cause.** One thread ends the calls of a runtime, and builds and counts a result for each block: 16 million in that burst.
- **Not fixed.** An end would have to take constant time. The outcome would then be built from `BlockResults` when it is first read, and the metrics and reports, which count blocks, later.
- **Test.** `test_burst_of_long_calls_meets_its_deadline` is an expected failure.
