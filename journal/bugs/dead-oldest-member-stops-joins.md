# A dead oldest member stopped all joins

**Found by** an independent tester (a model). Ten nodes crashed and restarted 5 s apart, oldest first. The first was ready after 52 s, and 12 to 14% of the stored blocks failed.

**Cause.** Joiners step on the lowest progress of all members, which only the oldest one wrote. When it was removed, the next oldest was already dead.

**Fix.** While the oldest member is silent for 2 s, its first successor that is not writes the progress. That node already reads the heartbeats that show this, so the store's load is unchanged.
Each written value stays true, so two writers do no harm. The script now gives 18.1 s, against 17.6 s for youngest first, and 0.6% of the blocks fail.

**Rejected without a run.** If each joiner read all heartbeats, a mass start would cost N² reads in each round.

**The second step.** 0.3.0 needed 12 s. Each of a joiner's two steps waited until a member that had not acknowledged it was removed. A silent member may only be paused, and hold blocks that readers would no longer find.
But nobody can get the blocks of one at whose address another process answers. The member that writes the progress now checks each silent member, and leaves out the handover of such a one. On a virtual clock, the longest start fell from about 18 s to 13.9 s.
A restarted process that requests the check at once gave the same 13.9 s, and was not kept, because it needs no silence.

**Still open.** The first step still waits. Until every member has a later heartbeat, or for 6 s, the joiner can use no promises, so an outage would drop the blocks that it had confirmed. An answer from another process does not prove
that the old one has stopped, so it cannot shorten that wait. With the wait for its name, a joiner that keeps its blocks needs over 12 s. `restarted_node_is_active_within_thirteen_seconds_while_other_nodes_crash` is the expected failure.

**Tests.** `dead_oldest_member_delays_no_join_beyond_its_removal` and `joiner_waits_for_the_handover_of_a_silent_member_unless_another_process_has_its_address`.
