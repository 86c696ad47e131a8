Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Young blocks expire early after millions of moves (open)

Found by an independent tester (a model). After a rolling restart of 4 nodes with 1.5 million old blocks, about 440 of 50,000 young blocks missed
at an age of under 120 s, with a maximum age of 160 s. With 600,000 old blocks, none did.

**Cause.** Each move of a block with a maximum age is reported to the other members. A node keeps 524,288 reports exactly, and the rest in a
[sketch](duplicate-age.md#a-duplicate-in-transit). A moved block whose two cells both hold older keys gets the age of one of them.

**Rejected fixes.** Without the sketch, a duplicate is a hit after the maximum age. A larger table or sketch only raises the block count at which collisions begin.
An exact table has no memory limit. A fix needs a protocol that tells a node when no offer can still lack a report, so that it can drop the report sooner.

**Failed attempt.** 5156327 deleted the sketch. Each node kept its own reports, and one that had dropped a received report queried all members before each pull.
It was reverted, because an independent tester (a model) found two regressions after an overflow:

- If the reporter was killed, no member had the report, and a drain moved duplicates with their lower age: 136 hits after the maximum age.
- Each query waited for every member. With a link down between two other members, a drain timed out and lost 125,150 of the cluster's 750,000 blocks.
  A pull without that answer could be a hit after the maximum age.

**Test.** `overflow_does_not_change_the_age_of_unreported_blocks` is an expected failure.
