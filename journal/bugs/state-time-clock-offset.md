# State times ignored the offset between two clocks

- **Found by** an independent tester (a model).
- **Symptom.** In a time namespace whose monotonic clock is ahead, state from before a purge was committed, and hit. After a suspension of an hour, state from after a purge was refused for an hour.
- **Cause.** `with_state_time` took a time of `CLOCK_MONOTONIC` as one of `CLOCK_BOOTTIME`, in Python and in C. The reasoning was that the second is never behind.
- **Fix.** The conversion adds a lower bound of the offset at that time: the last one that the process had measured by then, or else that of the time namespace. A new client and each conversion measure it.
- **Options.** Adding the current offset would date state from before a suspension after it, and so after a purge during it.
- **Tests.** `test_state_time_is_exact_if_one_clock_is_ahead`, `suspension_counts_only_for_the_times_after_it_was_seen`.
- **Cost.** The first state after a suspension still counts as older by that suspension.
