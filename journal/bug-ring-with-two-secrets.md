# Clusters with different secrets formed one ring

Found by an independent tester (a model). Two clusters with the default name shared an etcd, and a purge with one's token removed 60 of 60 blocks of the other.

**Cause.** A join did not look at the secret, and an address check counts a refused credential as a success.

**Fix.** Each member stores fingerprints of its secrets, and follows a rotation with its next heartbeat. A node that shares none with any member stays
out, in the phase `secret_mismatch`, and logs why. A conditional write of `founder` decides between nodes that start together.

Another tester showed that the first version let one refused node lock the cluster out, after a partition, a restore or a wipe, and in an upgrade. A
node that has seen a running member with another secret now neither removes members nor founds a ring, and a ring with a member of an earlier release refuses nobody.

| Other option | Why not |
|---|---|
| A handshake with a member before the join | Says nothing if TLS, a firewall or the protocol version refuses it first, or if the ring is empty |
| One fingerprint for the cluster | Goes stale if nodes of an earlier release rotate the secret, and then blocks their upgrade |
| The fingerprint in the key prefix | A rotation would split the ring |

**Tests.** `membership/tests/admission.rs` in `kvfence-core`, and `node_joins_only_once_it_shares_a_secret_with_a_member` on a real etcd.

**Cost.** One more key for each member. A reader of etcd can test guesses of the secret offline, as an observer of the network already can. Nodes of
earlier releases have no fingerprint, so they neither refuse nor are refused. A restart with a new secret and no rotation must stop all old nodes
first. A node with another secret still gets the name if it *starts* while no member sends heartbeats.

**A lockout that outlived its cause.** A third tester showed that a member that misses a rotation can take the ring after a partition or a wipe, and that the
other nodes stayed out even after it had stopped. A node now also accepts the fingerprints that it had as a member, and a refusal ends 8 member timeouts after
the refusing members' last heartbeat. An outage of the store or a quarantine restarts that wait. Tests: `member_that_missed_a_rotation_does_not_lock_out_the_others`
and `node_that_was_refused_joins_once_the_other_node_has_stopped`. Ending a refusal only on a refused connection would keep it forever after the loss of a host.

A fourth tester showed that members then joined a *new* node with a retired secret, whose token purged them. An earlier fingerprint now counts only for a
member of the node's last ring (`member_does_not_join_a_new_node_with_a_retired_secret`). Heartbeats of an earlier release also prolonged a refusal
(`member_of_an_earlier_release_does_not_prolong_a_refusal`).

**Open.** A node with another secret takes the ring if no member sends a heartbeat for 48 s, and keeps it until it is stopped. Admitting the former members
again would form one ring with two secrets. Expected failure: `member_returns_from_a_long_partition_beside_a_node_with_another_secret`.

A fifth tester restarted a member with the retired secret while the others were paused, and they joined its ring. Comparing incarnations instead of names would
bring back the lockout after a wipe, which changes them all. Expected failure: `member_does_not_join_a_member_that_restarted_with_a_retired_secret`.
