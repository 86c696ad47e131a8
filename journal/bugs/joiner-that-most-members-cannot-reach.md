# A joiner that most members could not reach became ready without its share

**Found by** an independent reviewer (a model), by reading.

**Cause.** A member that cannot connect announces no blocks, so the joiner did not count it as a failed source. One member's address checks satisfied [its other rule](one-member-stops-joins.md), and the members stopped waiting after 30 s.
A member also kept counting as answered if it failed after its first offer. The handover's test cluster hid the bug: it held a joiner that any member could not reach.

**Fix.** A joiner stays in `Transit` in two more cases, and the test cluster has no rule of its own.

| Rule | Reason |
|---|---|
| More than half of its successors have not reached it for 9 s | The address checks continue after a member has handed over |
| After 10 s, more than half of the active members have not answered | The 8 successors are only a sample, and may all be new nodes in the joiner's subnet |

The joiner asks the silent members for an offer. An empty one is an answer, and one with blocks counts only after an announcement. Three failed pulls cancel an answer. No message changed.

**Cost.** A joiner whose successors have mostly crashed or been replaced waits for their removal or first check. A join of over 10 s connects to each silent member, until half have answered.

**Tests.** `joiner_stays_in_transit_only_while_most_members_no_longer_reach_it`, `joiner_that_most_members_cannot_reach_stays_unready` and `joiner_that_is_cut_off_after_the_first_offers_stays_unready`.
`joiner_becomes_ready_beside_a_silent_member_although_the_others_have_no_blocks` checks that members without blocks hold up no join.
