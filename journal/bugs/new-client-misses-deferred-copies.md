Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# A client that started after a join misses blocks that wait for their copy

Found with an independent tester's (a model's) check of recorded calls, as 9 `not_found` in five runs. **Open.** No block is lost, and the copy ends the misses.

- A writer was paused for 7 s during a join, and then stored on the previous owners. A client that started 3.5 s later missed 8 blocks.
- A writer was cut off from an owner and stored on a substitute. A node then rejoined and was ranked between the two. A client that started 3 s later, and saw the owner's outage, missed one block.

**Cause.** A node [defers the copy](copies-deferred-by-later-stores.md) of a block that it does not own for at least 20 s, unless the owner joined in the last 5 s.
The joiner does not wait for such blocks, and sends no fill notice once it has the others. A first ring does not show which members are new, so the client's search ends at the joiner.

**Not attempted.** A joiner could send fill notices for 60 s after its join, or a node could announce deferred blocks to their owner.
The first adds requests to new clients' misses after every join, and the second changes the protocol of moves.

**Tests.** `new_client_finds_the_blocks_of_a_writer_that_was_paused_during_a_join` and `client_that_starts_after_a_join_asks_the_substitute_behind_the_joiner` are the expected failures.
Both find all blocks without the pause and without the join, respectively.
