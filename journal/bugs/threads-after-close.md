# Handles and rings kept a closed client's threads

Found by an independent tester (a model).

- **Symptom.** After `Client.close()`, an unpolled handle kept 7 threads and 18 descriptors.
- **Cause.** A handle owns its call, and thereby the threads, until it records the outcome.
- **Fix.** `close()` records the outcome of every handle.
- **Test.** `test_unpolled_handles_keep_no_descriptor_of_a_closed_client`.
- **Cost.** One lock acquisition for each lookup and copied background store.

**Open.** A `SlotRing` keeps the idle threads and their descriptors until it is dropped, because it still ends its streams through the closed client. No fix was tried.
`test_live_ring_keeps_no_descriptor_of_a_closed_client` is the expected failure.

**A regression of the fix,** found by an independent tester (a model): `close()` released the GIL once for each ended handle, and took up to 0.85 s with 4,000 of them
beside a busy thread. It now does so only for a running call, and takes 0.04 s at most in the same script.
