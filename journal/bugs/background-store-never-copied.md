# A background store of millions of segments never ended its copy

- **Found by** an independent tester (a model).
- **Symptom.** With 4 million segments, 6 of 6 calls blocked for their whole timeout of 15 s and stored nothing.
- **Cause.** The copy runs in steps of 25 ms, to let signal handlers run. Each step built the list of segments again and skipped the copied ones, which took the whole step.
- **Fix.** `Segments` keeps the offset of each segment, and a step finds its start by a binary search.
- **Test.** `test_background_store_copies_millions_of_segments`.
- **Cost.** None.
