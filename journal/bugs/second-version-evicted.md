# A model version in use was evicted as abandoned

Found by an independent tester (a model). A prompt that was read five times in each turnover had a hit rate of 0.00 under a tenant's second model version, and 1.00 under its main one.

**Cause.** A version counted as abandoned once it had been idle for longer than the next victim. With unique tails, that victim is only a sixteenth of a turnover old.

**Fix.** Each version records the longest recent time between two of its uses, and must also be idle for four times that. The record outlives the version's last block.
A fixed threshold was not built: a replaced version would keep its successor out for that long.

**Test.** `a_second_model_version_keeps_its_blocks_after_its_first_idle_period` in `kvfence-core/tests/eviction.rs`. Its first form allowed 3 misses in 100 rounds, and failed with 8,
all in the first 12 rounds. The same block under the main version also misses while the model learns, so the test now compares the two.

**Cost.** An idle period that is much longer than a version's earlier ones cannot be told from its end, and costs its blocks once. A rarely used version goes later after its last use.
