# Blocks that were never written used up the first fill

- **Found by** an independent tester (a model).
- **Symptom.** After a preload that outran the drive, a slow one lost about 670 of 800 blocks to the write limit, with a tenth of the file written.
- **Cause.** A dropped entry returned its bytes to the budget, which was full, and not to the first fill, which had paid.
- **Fix.** They return to the first fill while it lasts.
- **Test.** `blocks_that_leave_memory_unwritten_do_not_use_up_the_first_fill`.
- **Cost.** None.
