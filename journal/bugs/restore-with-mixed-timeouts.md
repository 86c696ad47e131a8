# Hits after a purge, from a node with a longer member timeout that joined after a snapshot

**Open.** Found by an independent tester (a model). A node with a member timeout of 60 s joined a ring with 6 s after a snapshot, and was cut off. etcd was
restored, and the other nodes restarted. After a purge had returned, a client with that node as its seed got 35 and 22 of 100 purged blocks.

**Cause.** A purge waits for the longest timeout in the ring. Neither the snapshot nor a restarted node has a record of the longer one.

**Expected failures.** `purge_waits_for_a_longer_lease_of_a_node_that_joined_after_the_restored_snapshot` and, for a wipe,
`purge_outlasts_the_lease_of_a_member_with_a_longer_timeout_that_the_store_has_lost`.

## Failed attempts

A prototype limited each lease and heartbeat interval by the shortest member timeout in the ring. It kept the request timeout of 10 s, so one lost heartbeat outlasted the lease.

The second attempt also cancelled a transaction after a shortened timeout. The tester's script then had no hit. It was reverted after another independent tester (a model) found two defects:

- **A regression.** In a ring with 6 s, 6 s and 60 s, a firewall dropped the packets of established etcd connections. The node with 60 s lost its blocks and was unready for over 220 s; the earlier code passed.
  The etcd client waits for a standby connection for half the configured request timeout, here 5 s of a lease of 5.5 s. Member selection, token checks and standby refreshes use that timeout too,
  and the state machine's detection of gaps uses the configured heartbeat interval. A complete change must adjust all of them at run time.
  The regression test is `silent_connections_do_not_fence_a_node_with_a_longer_member_timeout`.
- **A lease that was already granted kept its length.** Nodes with 6 s joined one with 60 s. It was partitioned 3 s or 20 s later, etcd was wiped, and they restarted: 10 of 30 purged blocks hit, as with the earlier code.
  The expected failure is `purge_after_a_wipe_outlasts_a_lease_from_before_the_member_timeout_was_lowered`.

## A ring with only longer timeouts

The old node's ring may have no member with the short timeout: all had 60 s, and the others restart with 6 s.

No rule fixes this case. In run A, a ring with 6 s is saved, changes to 60 s, and is restored; one node is cut off, and the others restart with 6 s.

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
