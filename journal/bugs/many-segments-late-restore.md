# A restore into 2 million segments was late

- **Found by** an independent tester (a model).
- **Symptom.** It returned 460 to 594 ms after its deadline.
- **Cause.** Each call sorted the segments to find overlaps, and its deadline started afterwards.
- **Fix.** The deadline starts at the entry, and `Segments` looks for overlaps once, when it is created. A call still copies the list, which a timeout shorter than that copy does not interrupt.
- **Test.** `test_restore_into_millions_of_segments_meets_its_deadline` in `python/tests/test_host_limits.py`.
- **Cost.** `select_pages` pays for the sort, also for a store.

## A long list of buffers

An independent tester (a model) restored into a list of 327,680 NumPy views with a timeout of 0.25 s. Each call was 212 to 302 ms late; the same parts as `Segments` were on time.

- **Cause.** A call exports every buffer of a list before it starts, and releases each before it returns. A memoryview for each also started garbage collections.
- **Fix.** A list of over 4,096 buffers is exported without memoryviews, and only while the timeout has room for that and for the release. The call ends earlier by that reserve, which is half of the export's time beyond 10 ms.
- **Test.** `test_restore_into_a_long_list_of_buffers_meets_its_deadline` in `python/tests/test_regions.py`.
- **Cost.** A call that times out during the export has not validated the rest of its list, and is not counted in the metrics. The reserve can exceed the release: one restore with a timeout of 0.5 s ended 0.1 s early.

## A long list of ctypes arrays

An independent tester (a model) then restored into 327,680 ctypes arrays, and 5 of 6 calls were 218 to 627 ms late.

- **Cause.** PyO3 rejects a buffer without strides, so each array still got a memoryview, and those started garbage collections.
- **Fix.** The binding exports buffers through Python's C API. The same 6 calls returned before their deadline.
- **Test.** `test_long_list_of_ctypes_arrays_starts_no_garbage_collection`.
- **Cost.** The unsafe code in `export.rs`.

## Millions of segments with a short timeout

An independent tester (a model) measured a median lateness of 59 to 105 ms in C, at the limit of 1,048,576 segments, and of 98 to 260 ms in Python with 5 million.

- **Cause.** Each Python call built two lists of all segments. Each C call sorted them without a look at the deadline.
- **Fix.** `Segments` holds the table that the I/O threads use, and its calls share that. In C, the sort splits at the median down to 65,536 segments, and ends at the deadline between two steps.
- **Tests.** `test_short_calls_with_millions_of_segments_meet_their_deadline`, `search_of_many_ranges_finds_an_overlap_or_ends_at_its_deadline`.
- **Cost.** A `Segments` takes 24 bytes for each range instead of 16. A C restore of over 65,536 segments that times out in the sort does not report an overlap.
