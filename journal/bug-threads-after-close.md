# Handles and rings kept a closed client's threads

Found by an independent tester (a model).

- **Symptom.** After `Client.close()`, an unpolled handle kept 7 threads and 18 descriptors.
- **Cause.** A handle owns its call, and thereby the threads, until it records the outcome.
- **Fix.** `close()` records the outcome of every handle.
- **Test.** `test_unpolled_handles_keep_no_descriptor_of_a_closed_client`.
- **Cost.** One lock acquisition for each lookup and copied background store.

**Open.** A `SlotRing` keeps the idle threads and their descriptors until it is dropped, because it still ends its streams through the closed client. No fix was tried.
`test_live_ring_keeps_no_descriptor_of_a_closed_client` is the expected failure.
