Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# A client that started during a join missed blocks

Found by an independent tester (a model). A new client missed the blocks that had not yet moved to a joining node, while an older client found them.

**Cause.** A client asks the previous owner only after it has seen a member appear. Its first ring does not say which members are new.

**Fix.** A node that still waits for its blocks says so in the first frame of each connection. That precedes its first miss, and starts the client's fallback.
The frame is a `Pong` with request id 0, which earlier clients ignore. Treating all members of a first ring as new was rejected, because each miss of each new client would ask at least four nodes.

**Test.** `client_that_starts_during_a_join_asks_the_previous_owner` in `tools/kvfence-simulation/tests/confirmed_blocks.rs`.

**Cost.** The fallback for that node lasts 60 s from the connection, and so up to 120 s from the join.
