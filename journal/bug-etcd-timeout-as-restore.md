# Nodes dropped their blocks although etcd was not restored

Found by an independent tester (a model). Slow disks, latency, a partition of 65 s, or one name or proxy for all members emptied most of the cache.

| Cause | Fix |
|---|---|
| A timeout on an open standby connection counted as a restore | The history stays unproven. A fenced node treats results as store errors until a standby connection answers, all have closed, or a new connection has worked for 15 s. |
| One standby connection for each entry of `--membership` | One for each member id, found with `MemberList` |
| The node's keepalive closed idle connections after 60 s | It permits about an hour |

The proof is unchanged: a linearizable read on a connection from before the outage. Without it, dropping the blocks remains right ([etcd-restore.md](etcd-restore.md)).

Tests: `crates/kvfence-membership/tests/continuity.rs`. They pass, but were not run without the fix. The tester's six scripts lost no block, in one run each.
The model and the simulation were not extended.

Cost, not measured: after a restore whose old hosts are silent, nodes stay fenced 15 s longer. Behind a proxy, a node opens extra connections while a member is missing.
