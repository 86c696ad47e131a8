# Nodes dropped their blocks although etcd was not restored

Found by an independent tester (a model). Slow disks, latency, a partition of 65 s, or one name or proxy for all members emptied most of the cache.

| Cause | Fix |
|---|---|
| A timeout on an open standby connection counted as a restore | The history stays unproven. A fenced node gets no lease from a result until a standby connection answers, all have closed, or new connections have worked for [long enough](standby-connections-in-backoff.md). |
| One standby connection for each entry of `--membership` | One for each member id, found with `MemberList` |
| The node's keepalive closed idle connections after 60 s | It permits about an hour |

The proof is unchanged: a linearizable read on a connection from before the outage.

**Tests.** `continuity.rs` in `kvfence-membership` runs a late answer, a restore and a wipe of a real etcd behind silent connections, and one address for
three members. `kernel_keeps_an_idle_connection_through_a_partition_of_an_hour` reads the socket's settings. The model (`restore_model.rs`) and the
simulation (`store_history.rs`) have unproven results, and both find hits after a removal and after a purge if a node trusts one.

**Cost.** After a restore that the data does not show and whose old hosts are silent, nodes stay fenced 15 s longer. Behind a proxy, a node opens
extra connections while a member is missing.

## Where dropping the blocks remains right

The manual said without a condition that nodes keep their blocks through an outage, and elsewhere that a restart of all members empties them. The
stronger statement cannot hold together with fencing. Take two runs in which a node is cut off for longer than its lease:

1. All members stop, and start again on their disks.
2. The disks are copied. Other nodes remove this one and complete a purge. All members stop, and start on the copies.

The node gets the same bytes in both, so if it resumes in the first run, it serves purged blocks in the second. The model's defects `IgnoreHistoryId` and
`TrustKnownPeers` are that run ([etcd-restore.md](../etcd-restore.md)). The same holds once etcd's own TCP keepalive, after minutes of a partition, or a proxy
has closed the standby connections. And a connection that stays silent must count as closed at some time, or a restore on other hosts would fence the
nodes for good. `nodes_keep_their_blocks_through_a_long_restart_of_the_store` is the expected failure.

| Other evidence | Why it does not separate the runs |
|---|---|
| The revision, Raft term and index, or a value that the node wrote | The copy is made after the node's last result, and has all of them |
| All peers of the ring confirm that they have removed nobody | They can be cut off too, while a new node removes them all, purges and crashes |
| etcd's addresses refused connections during the whole outage | A firewall that rejects packets, or a proxy that is down, gives the same errors while etcd runs |
