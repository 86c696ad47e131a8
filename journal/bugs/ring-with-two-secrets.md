# Clusters with different secrets formed one ring

Found by an independent tester (a model). Two clusters with the default name shared an etcd, and a purge with one's token removed 60 of 60 blocks of the other.

**Cause.** A join did not look at the secret, and an address check counts a refused credential as a success.

**Fix.** Each member stores fingerprints of its secrets, and follows a rotation with its next heartbeat. A node that shares none with any member stays
out, in the phase `secret_mismatch`, and logs why. A conditional write of `founder` decides between nodes that start together.

Another tester showed that the first version let one refused node lock the cluster out, after a partition, a restore or a wipe, and in an upgrade. A
node that has seen a running member with another secret now neither removes members nor founds a ring.

| Other option | Why not |
|---|---|
| A handshake with a member before the join | Says nothing if TLS, a firewall or the protocol version refuses it first, or if the ring is empty |
| One fingerprint for the cluster | Goes stale if nodes of an earlier release rotate the secret, and then blocks their upgrade |
| The fingerprint in the key prefix | A rotation would split the ring |

**Tests.** `membership/tests/admission.rs` in `kvfence-core`, and `node_joins_only_once_it_shares_a_secret_with_a_member` on a real etcd.

**Cost.** One more key for each member. A reader of etcd can test guesses of the secret offline, as an observer of the network already can.
A restart with a new secret and no rotation must stop all old nodes first.

**A lockout that outlived its cause.** A third tester showed that a member that misses a rotation can take the ring after a partition or a wipe, and that the
other nodes stayed out even after it had stopped. A node now also accepts the fingerprints that it had as a member, and a refusal ends 8 member timeouts after
the refusing members' last heartbeat. An outage of the store or a quarantine restarts that wait. Tests: `member_that_missed_a_rotation_does_not_lock_out_the_others`
and `node_that_was_refused_joins_once_the_other_node_has_stopped`. Ending a refusal only on a refused connection would keep it forever after the loss of a host.

A fourth tester showed that members then joined a *new* node with a retired secret, whose token purged them. An earlier fingerprint now counts only for a
member of the node's last ring (`member_does_not_join_a_new_node_with_a_retired_secret`). Heartbeats of an earlier release also prolonged a refusal
(`member_of_an_earlier_release_does_not_prolong_a_refusal`).

## A node with another secret took the ring

That fix was a regression of its own. A node with another secret removed all members if it started while they were paused or cut off, or if they stayed
silent for 48 s. A fifth tester restarted a member with the retired secret in such a pause, and the others joined it. And a member of b38aafd admitted any node.

| Cause | Fix | Test |
|---|---|---|
| Silence counted as a stop of all nodes | A refused node removes only a member that has exited | `member_returns_from_a_long_partition_beside_a_node_with_another_secret` |
| After a crash of all members, the first node to start took the ring | It removes only one, so a ring of N crashed members passes only to N nodes | `one_node_with_another_secret_does_not_take_the_ring_of_two_crashed_members` |
| An earlier fingerprint counted for a name | It counts for a process, whose incarnations are now consecutive | `member_does_not_join_a_member_that_restarted_with_a_retired_secret` |
| b38aafd has no fingerprints | The node tries a handshake with such members | `member_of_an_earlier_release_refuses_a_node_until_it_accepts_its_credential` |

| Other option | Why not |
|---|---|
| One ring for each secret | Nobody is locked out, but a misconfigured node reports ready. In a rotation, two rings can accept one token, and a purge reaches only one. |
| The first secret owns the cluster name for good | A replacement without a rotation would always need an edit of etcd |
| A refused node removes only its predecessor | A killed node with a wrong secret would keep the name until an edit of etcd |

**Cost.** To change the secret after a crash, with fewer nodes, or with new names while the old hosts are gone, the operator deletes the old keys. The same holds
if nodes start on a snapshot from before a rotation, and it has members that no longer exist ([partly fixed](restore-before-rotation.md)). A node waits 6 s
if only members of an earlier release are registered, and their addresses are silent or refuse its TLS settings or protocol version.

## Open

**No rule ends all lockouts,** because nothing marks a secret as the correct one. Let members with secret A fall silent, and nodes with B start. Later a node with A starts or resumes.

| Run | The correct secret | Required |
|---|---|---|
| A was replaced, and one node missed that | B | B's nodes take the ring, and keep it |
| B is a misconfiguration | A | A's node gets the ring |

Every process has the same inputs in both, for any number and any names of nodes. A rule that serves one secret at a time therefore fails one run of each pair, and a
simpler rule only exchanges the cases below for those in [restore-before-rotation.md](restore-before-rotation.md). The rule stays as it is.

**An empty ring passes to any secret.** It is empty after a wipe, or once its last members have left or been replaced. A node that then starts with another secret
has the inputs of the documented replacement, and a node that comes later with the first secret has those of a node that missed the replacement. So the second is
refused until the first stops, and for 48 s after that. A node that was refused before founds a ring only after those 48 s, as it must if the stopped
member had the wrong secret. Expected failure: `member_restarts_after_a_node_with_another_secret_has_found_the_ring_empty`.

**A ring of b38aafd in which no member answers admits any node.** Such members look like those of lost hosts, which a node with the correct secret must remove.
A b38aafd node also joins any ring. Expected failure: `node_with_another_secret_does_not_join_a_paused_member_of_an_earlier_release`.

**Nodes with the members' names take the ring during a pause.** A sixth tester started them with another secret. A paused or cut-off predecessor is as silent
as one on a lost host, which a node must replace. An accepted TCP connection would reveal a pause but no partition, and a proxy that accepts connections for
a stopped node would block its replacement. This was not tried. Expected failure: `nodes_with_the_same_names_and_another_secret_do_not_replace_paused_members`.

**One node that restarts repeatedly takes the ring of crashed members,** one member for each process. A key for each replacing name would stop that, but also
the recovery by restarts of a correct node that has several members to replace. This was not tried.
Expected failure: `restarts_of_one_node_with_another_secret_do_not_replace_all_crashed_members`.
