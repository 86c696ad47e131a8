# A node committed moved blocks after its wall clock had ended its lease

Found by an independent tester (a model), by reading. The node served no hit from them, but confirmed them to their sender.

**Cause.** A move checked the receiver's lease only on the monotonic clock, without the [wall clock limit](limits-of-fencing.md#a-frozen-clock) that requests use.

**Fix.** `NodeState::get_lease` applies that limit too, so no caller can read the lease without it.

**Test.** `lease_ends_at_its_wall_clock_limit_while_its_own_clock_is_frozen`.

**Cost.** One clock reading for each frame of a move.
