# A block was `not_found` during its write, and a hit afterwards

- **Found by** an independent tester (a model).
- **Symptom.** One write took 4 s, and stores evicted its block from memory meanwhile. A restore was `not_found`, and 5 s later a hit.
- **Cause.** The tier hid an entry until its write had ended, although the bytes were already staged. A move of such a block was declined for the same reason, and so lost.
- **Fix.** Probes find the entry, and a read of it is `overloaded`. A store still replaces it, because the write can fail.
- **Tests.** `a_block_that_leaves_memory_during_its_write_is_overloaded_until_that_ends` and `drain_waits_for_its_own_write_of_a_block_that_has_left_memory`.
- **Cost.** A lookup can find a block whose write then fails.
