# Hits after a purge, from a node with a longer member timeout that joined after a snapshot

**Open.** Found by an independent tester (a model). A node with a member timeout of 60 s joined a ring with 6 s after a snapshot, and was cut off. etcd was
restored, and the other nodes restarted. After a purge had returned, a client with that node as its seed got 35 and 22 of 100 purged blocks.

**Cause.** A purge waits for the longest timeout in the ring. Neither the snapshot nor a restarted node has a record of the longer one.

**Failed attempt.** A prototype limited each lease and heartbeat interval by the shortest member timeout in the ring. It passed the test below. But the
request timeout, 10 s on that node, then exceeds its lease. In a test of the state machine, one lost heartbeat fenced the node, and a new history id then ended
its epoch; without the prototype it kept serving. A complete change must also adjust the store client's timeouts at run time, the wall clock's end of a lease,
and the client's estimate of the member timeout from its grants. It would still miss a ring of long timeouts whose other nodes all restart with a short one.

A wait for the longest permitted timeout would make each purge take almost 11 minutes.

**Fixed part.** A running node that detected the restore first wrote a quarantine with its own timeout, and raised it in a later transaction. A crash between the
two lost the longer timeout. The first record now has it: `first_quarantine_record_after_a_restore_has_the_longest_member_timeout`.

**Expected failure.** `purge_waits_for_a_longer_lease_of_a_node_that_joined_after_the_restored_snapshot`.
