# The first wrap of a file dropped a preload that was in use

- **Found by** an independent tester (a model).
- **Symptom.** About 340 of 800 blocks in constant use were lost.
- **Cause.** The credit for copies began at zero, and the first victims are the segments of the preload.
- **Fix.** It begins at its limit, a sixteenth of the drive.
- **Test.** `the_first_wrap_copies_a_preload_that_is_in_use`.
- **Cost.** Each process can copy that much more once, within the write limit.
