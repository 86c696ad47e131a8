# A dead oldest member stopped all joins

**Found by** an independent tester (a model). Ten nodes crashed and restarted 5 s apart, oldest first. The first was ready after 52 s, and 12 to 14% of the stored blocks failed.

**Cause.** Joiners step on the lowest progress of all members, which only the oldest one wrote. When it was removed, the next oldest was already dead.

**Fix.** While the oldest member is silent for 2 s, its first successor that is not writes the progress. That node already reads the heartbeats that show this, so the store's load is unchanged.
Each written value stays true, so two writers do no harm. The script now gives 18.1 s, against 17.6 s for youngest first, and 0.6% of the blocks fail.

**Rejected without a run.** If each joiner read all heartbeats, a mass start would cost N² reads in each round.

**Still open.** 0.3.0 needed 12 s. Each of a joiner's two steps waits until a member that has not acknowledged it is removed. A silent member may only be paused, and hold blocks that readers would no longer find.
`restarted_node_is_active_within_thirteen_seconds_while_other_nodes_crash` is the expected failure.

**Test.** `dead_oldest_member_delays_no_join_beyond_its_removal`.
