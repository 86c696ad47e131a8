# A full link carried mostly cancelled restores

Found by an independent tester (a model), with 64 concurrent restores from 8 hosts behind 200 MB/s.

**Cause.** The node admitted a get whose first block would *begin* within 0.29 of the timeout. The client cancelled it unless a block was *complete* by then, and the node still finished that block.

**Fix.** The client cancels a get only if none of its blocks has begun to arrive. Hits now use 0.85 of a link of 200 MB/s, and 0.89 of one of 10 Gbit/s.

**Test.** `block_that_a_busy_node_has_begun_in_time_is_not_cancelled` in `tests/client/overload.rs`.

**Cost.** A restore whose first block has begun on a very slow link can now last until its deadline. That was 5 of 1,138 restores at 200 MB/s.
