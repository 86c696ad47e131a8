# A restore into 2 million segments was late

- **Found by** an independent tester (a model).
- **Symptom.** It returned 460 to 594 ms after its deadline.
- **Cause.** Each call sorted the segments to find overlaps, and its deadline started afterwards.
- **Fix.** The deadline starts at the entry, and `Segments` looks for overlaps once, when it is created. A call still copies the list, which a timeout shorter than that copy does not interrupt.
- **Test.** `test_restore_into_millions_of_segments_meets_its_deadline` in `python/tests/test_host_limits.py`.
- **Cost.** `select_pages` pays for the sort, also for a store.
