# Young blocks expire early after millions of moves

Found by an independent tester (a model). After a rolling restart of 4 nodes with 1.5 million old blocks, about 440 of 50,000 young blocks missed
at an age of under 120 s, with a maximum age of 160 s. With 600,000 old blocks, none did.

**Cause.** Each move of a block with a maximum age is reported to the other members, which keep the report for [a duplicate in transit](bug-duplicate-age.md#a-duplicate-in-transit).
A node kept 524,288 reports exactly, and the rest in a count-min sketch. A moved block whose two cells both held older keys got the age of one of them.

**Fix.** The sketch is deleted. Each node keeps its own reports exactly for 2 minutes, so that this memory grows with its own blocks, not with those of the cluster.
A node that has dropped a received report asks all members about each offer in that namespace (`GetReportedAges`), and reserves the blocks only after their answers.
If the reporter has left the ring by then, any member that still has the report answers.

| Rejected | Why |
|---|---|
| A larger table or sketch | Only raises the block count at which collisions begin |
| Refuse reports while the table is full | Limits them to 4,400 a second, so duplicates would be hits for minutes after a changed limit |
| Ask after the commit | The duplicate is a hit until the answer arrives |

**Tests.** `overflow_does_not_change_the_age_of_unreported_blocks` and `overflow_drops_no_report_for_an_offered_block`. In `moved_block_inherits_an_age_after_any_number_of_later_reports`,
the test itself sent the report. A third node now does, and its table of received reports overflows too.

**Cost.** By calculation, about 80 bytes for 2 minutes for each block with a maximum age that a node is offered, or holds at a change of the limit.
Pulls wait at 524,288 such entries plus two for each 4 KiB of `--memory`. For 2 minutes after a dropped report, each offer of up to 128 blocks takes one more round trip,
and waits while any member does not answer. A drain that times out meanwhile loses its remaining blocks.
With a million blocks on three shared cores, a drain took 18.5 s instead of 16.5 s beside a member that paused for 4 s, and 21 s instead of 17 s beside a killed one (one run each).
