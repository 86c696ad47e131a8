# A streamed block outlived its maximum age

Found by an independent tester (a model). With a maximum age of 2 s, all 8 blocks of a batch that was released after 2.5 s were hits 3 s after `submit`.

**Cause.** The node counted the age from the reservation. It did not know the time before that: a held batch, a full upload window, a copy or a paused writer.

**Fix.** Once a block is granted, the client sends the call's age in `SetWriteStart`. That age includes the network's delay, which an age in `Reserve` would miss.
The node refuses a commit that has already expired. Ages below 10 ms are not sent, because the margin for clock drift has 45 ms to spare.

**Test.** `test_age_of_a_streamed_block_starts_at_submit` in `python/tests/test_write_start.py`.

**Cost.** One frame for each block that is granted after 10 ms, and 8 more bytes for each reservation id. The range of these ids tells the client that a node knows
the message, so all combinations of releases work. The fix needs a new node and a new client.
