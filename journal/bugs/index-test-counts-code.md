# The test of the index's size failed now and then

Found by a developer (a model). It measured 394 to 402 bytes a block, against a limit of 400.

**Cause.** It counted the pages of the test program's code that the first store touched. They are no part of the index, and their number varies between runs.

**Fix.** The test subtracts the resident pages of files. Its limit and workload are unchanged, and 20 runs measured 382 to 388 bytes.
