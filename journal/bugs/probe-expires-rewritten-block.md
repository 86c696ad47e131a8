Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A delayed probe expires a block that was stored again

**Open.** Found by an independent tester (a model). Blocks were stored on one node, and 15 s later as duplicates on its substitute. The link between the two was cut, and a new maximum age of 16 s expired the first copies.
A client stored 124 of the keys again. The link was repaired 4 s later, and within 1 s all 124 missed, at an age of 5 s. There was no late hit.

**Cause.** The probe of the new write is delayed until the repair, and finds the duplicate. `State::inherit_probed_age` computes the end of the lifetime from the duplicate's origin, so the lifetime covers the new write.
It then takes the origin from the reported ages, which gives the new write the age of the expired copy.

This is a regression of [the fix that made a node keep its own reports](duplicate-moves-to-reporter.md). That fix stays, because the late hits without it (124 of 124 in a related scenario) are worse than misses.

**Possible fix, not attempted.** Apply a reported origin only if the report's own lifetime covers the local block, and the duplicate's origin otherwise.

**Test.** `rewritten_block_outlives_a_delayed_probe_that_finds_an_unexpired_duplicate` is the expected failure.
