# A joiner that most members could not reach became ready without its share

**Found by** an independent reviewer (a model), by reading.

**Cause.** A member that cannot connect announces no blocks, so the joiner did not count it as a failed source. One member's address checks satisfied [its other rule](one-member-stops-joins.md), and the members stopped waiting after 30 s.
The handover's test cluster hid that: it held a joiner that any member could not reach.

**Fix.** A joiner stays in `Transit` while more than half of its successors have not reached it for 9 s. The test cluster now holds it only if most members are blocked.

**Cost.** A joiner whose successors have mostly crashed or been replaced waits for their removal or first check. In a ring of over 9, the successors are only a sample of the members.

**Test.** `joiner_stays_in_transit_only_while_most_members_no_longer_reach_it`.
