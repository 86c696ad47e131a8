Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A moved duplicate outlived a new maximum age

Found by an independent tester (a model). A link was down for 3.5 s while an age of 14 s was set. After a drain, 80 blocks hit at an age of over 20 s; after a join, 8.

**Cause.** The node with the older copy reported its age and released it. It did not keep its own report, so a duplicate that it pulled afterwards inherited nothing.
Nor did one that replaced the expired copy before the next maintenance. A joiner got no report that was queued before its join.

**Fix.** A node records its own reports like those of others. Until then, a moved block inherits the age of the local copy, even of an expired one.
A joiner gets each report of a changed maximum age that is under 10 s old, or that has yet to reach another member.
The sender of a report also took a fill notice for its reply, which skipped the check of the round trip. It now compares the request id; no test shows that.

**Tests.** `duplicate_that_moves_to_the_reporter_before_its_report_arrives_inherits_the_age`, `duplicate_that_replaces_an_expired_copy_before_its_report_inherits_the_age`,
`joiner_gets_the_policy_reports_that_another_peer_still_lacks` and `joiner_that_this_node_sees_late_gets_the_recent_policy_reports`.
On real processes, 99 of 151 blocks were late hits after a drain, and 37 of 149 after a join. With the fix, none was.

**Cost.** For 2 min after a change, a node's own blocks count toward its limit of retained ages, as those of the other nodes do.
