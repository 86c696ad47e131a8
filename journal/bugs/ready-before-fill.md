Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Joiners of a large scale-up were ready without their blocks

Found by an independent tester (a model). A ring grew from 2 to 24 nodes. Up to 6 joiners were ready with a tenth of their blocks, and a new client got `not_found` for up to 1,598 of 4,000.

**Cause.** A joiner asks a sample of 8 members, and the others only if one has a block for it. A sample of other joiners ended the fill, and with it the fill notice.

**Fix.** Two members of the sample are now the oldest ones.

**Tests.** `each_joiner_of_a_large_scale_up_waits_for_the_old_members` and `client_that_starts_during_a_large_scale_up_finds_all_blocks`.

**Cost.** In a cold start, every node connects to the same two. If one of them is silent, each joiner waits for its removal.

**Open.** In a ring of ten or more members with few runs, no sampled member may have a block for the joiner while another one does. The fill then still ends early.
Asking every member exhausted a proxy's descriptors in a cold start (see [moves](../moves.md)), and an empty offer does not say whether its sender has other blocks.
`joiner_waits_for_an_unsampled_member_that_has_all_its_blocks` is the expected failure.
