Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Changing a maximum age node by node expired blocks with two copies

Found by an independent tester (a model). After a pause of one of four nodes, a raised or lowered limit lost 102 of 400 prompts early.

**Cause.** A probe returns the remaining age under the peer's limit, and the node converted it with its own limit.

**Fix.** If a probe finds copies, the node asks for their ages with `GetAges`. A peer of an earlier release lacks that request, so the node converts its remaining ages with the
limit in that peer's status. It reads the status before and after the probe, and repeats the probe if the limit has changed.

**Test.** `a_duplicate_inherits_the_true_age_from_a_node_with_a_lower_maximum_age` in `tests/cli/max_age.rs`, and
`duplicate_inherits_the_true_age_from_an_earlier_release_with_another_maximum_age`.

**Cost.** One more round trip to each peer that has a copy, or three to one of an earlier release.

**Open.** A status lists only the 256 largest tenants, and for the others the node still uses its own limit
(`duplicate_of_an_unlisted_tenant_inherits_the_true_age_from_an_earlier_release` is expected to fail). A node of the earlier release also converts the answers for its own
puts with its own limit. Its probe names neither the node nor the limit, so its peer cannot correct the answer.
