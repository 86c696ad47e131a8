# State that was loaded during a purge was stored again

Found by an independent tester (a model), in the [fix for earlier state](earlier-state-refused.md). Of 60 prompts that were restored while a purge ran
and stored under `with_state_time` after it, 45 were hits again.

**Cause.** The client had the purge's ring version within milliseconds, but other nodes served the blocks until their next heartbeat, or the end of their lease.
The comparison of durations had the same gap.

**Fix.** The node now judges all earlier state, because it knows the member timeout. It accepts state only if its age, or one of the client's ring versions,
shows that the last purge was recorded one member timeout before it. A purge waits 13/12 of that timeout, so state from after its return passes.

Later fixes cover [nodes on promises](state-during-purge-on-promises.md), and [clock drift and a late renewal](lease-outlasts-purge-delay.md).

**A second fault of that fix.** A restarted node refused earlier state for up to 15 s, until a poll reached an earlier member that confirmed its join. The client now asks one at once,
and again when such a member announces the ring. Until then the store fails as `epoch_mismatch`, which is not permanent.

**Test.** `state_from_while_a_node_could_serve_a_purged_block_is_refused` and `earlier_state_is_accepted_soon_after_each_restart` in `tools/kvfence-simulation/tests/state_time.rs`.

**Cost.** One frame for each block with a state time. State that was computed during a purge is refused too.
