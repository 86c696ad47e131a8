# Changing a maximum age node by node expired blocks with two copies

Found by an independent tester (a model). After a pause of one of four nodes, a raised or lowered limit lost 102 of 400 prompts early.

**Cause.** A probe returns the remaining age under the peer's limit, and the node converted it with its own limit.

**Fix.** If a probe finds copies, the node asks for their ages with `GetAges`. A peer of an earlier release lacks that request, so its remaining ages are still converted.

**Test.** `a_duplicate_inherits_the_true_age_from_a_node_with_a_lower_maximum_age` in `tests/cli/max_age.rs`.

**Cost.** One more round trip to each peer that has a copy.
