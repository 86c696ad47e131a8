# A replaced etcd member had no standby connection

Found by an independent tester (a model). If the other two members stopped 5 s after a replacement, nodes dropped their blocks in 5 of 5 runs.

**Cause.** After the removal, two connections counted as complete, so only the check every 20 s found the new member.

**Fix.** A node searches, and lists the members, while it has fewer connections than addresses or than the largest member count that it has seen.

**Test.** `address_without_a_member_is_retried_between_periodic_checks` in `tests/continuity.rs`.

**Cost.** With a surplus address, or after etcd has shrunk, each node sends one member list request and one connection attempt per unconnected address each second.

## The old member's connection stays open

A lost host closes nothing, so its connection still counted, and the replacement again waited for the check every 20 s. A developer (a model) reproduced this lead.

**Fix.** A connection counts only if its member is in etcd's list and it passed the last check. A node reads the list every 2 s.

**Test.** `open_connection_to_a_removed_member_does_not_delay_the_search_for_its_replacement`.

**Cost.** One member list request every 2 s from each node, on its working connection. The request does not go through Raft.
