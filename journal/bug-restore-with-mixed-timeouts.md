# Hits after a purge, from a node with a longer member timeout that joined after a snapshot

Found by an independent tester (a model). A node with a member timeout of 60 s joined a ring with 6 s after a snapshot, and was cut off. etcd was
restored, and the other nodes restarted. After a purge had returned, a client with that node as its seed got 35 and 22 of 100 purged blocks.

**Cause.** A purge waits for the longest timeout in the ring. Neither the snapshot nor a restarted node has a record of the longer one.

**Fix.** A node's lease and heartbeat interval follow the shortest member timeout in its ring. Its record keeps the configured one, so removals and purges
wait as before, also on earlier releases. A later member counts with at least 6 s, or one node with 300 ms could fence all others. The tester's script now has no hit.

A first prototype kept the request timeout of 10 s, so one lost heartbeat outlasted the lease. A fixed timeout of 1 s would fail if the operator raises the member timeout
because etcd is slow: the node could never remove the old members. So the timeout is twice the last transaction's duration, between those two values.

**Tests.** `purge_waits_for_a_longer_lease_of_a_node_that_joined_after_the_restored_snapshot`, and `kvfence-simulation/tests/mixed_timeouts.rs`.

**Cost.** A raised member timeout lengthens leases only after the last node has it.

## Open

The old node's ring may have no member with the short timeout: all had 60 s, and the others restart with 6 s. Nodes with `--outage-limit` are not limited either,
nor is a node below 6 s by a later member. Seven of 15,000 random schedules with mixed timeouts failed, each after a wipe that a new node with the short timeout saw.

No rule fixes the first case. In run A, a ring with 6 s is saved, changes to 60 s, and is restored; one node is cut off, and the others restart with 6 s.

| Nodes of run A | Have the same inputs as in | Where they must |
|---|---|---|
| The restarted ones | A run in which all processes crashed at the snapshot | Serve after 10 s, and complete a purge 9 s later |
| The one that is cut off | A ring with 60 s, in a partition of 30 s | Keep serving |

So either no lease may exceed the shortest permitted timeout, or each purge after a crash must wait for the longest, which is almost 11 minutes.
The expected failures are `purge_after_a_restore_waits_for_the_lease_of_a_ring_with_only_longer_timeouts` and, for a wipe,
`quarantine_of_new_nodes_lasts_for_the_member_timeout_of_the_old_ring`.

## The first quarantine record

A running node that detected the restore first wrote a quarantine with its own timeout, and raised it in a later transaction. A crash between the
two lost the longer timeout. The first record now has it (`first_quarantine_record_after_a_restore_has_the_longest_member_timeout`), as etcd's history showed
after a real restore and a real wipe.
