# Earlier state was refused without a purge

Found by an independent tester (a model). A node refused every store whose `with_state_time` preceded its start.

**Cause.** A purge was compared with the state by durations. A node knows no times from before its epoch, so its start counts as a purge.
The margin for clock drift did the same on a node that kept running: state from 10 s after a purge or a start was refused 2 minutes later, and from then on.

**Fix.** Where the durations cannot decide, revisions do. Each purge raises the ring version, and the client remembers when it got each version (`state/ring_history.rs`).
The node compares that version with the revision of the namespace's last purge. For the purges before its epoch, it takes that of the purge log.

A restore of etcd can lose a purge and keep the generation. It ends every epoch that knew the purge, so the client's history continues only through rings that an
earlier member confirms. Passing purge times between nodes was rejected, because each step would add the margin again.

**Purges of other tenants** before a node's start still counted for every tenant. While the log has all purges, the node now gives their revision only to their scopes.

**Remaining refusals.** State that is older than a node is still refused if it is older than the client too, or if no node survived. Neither case can exclude a lost purge.
Once the store [no longer lists all purged scopes](dropped-purge-scopes.md), a purge of any tenant between the state time and the node's start also counts.

No rule accepts the first two. Save etcd, complete a purge, kill all nodes, restore the snapshot and start the nodes. They have the inputs of a run without the purge, and
so has a client that started later or was cut off meanwhile. Its state must be refused in the first run. If nodes survive, they could pass on how long they have known
of no purge, but the margin for drift grows at each step, so that would only narrow the first case.

**Test.** `tools/kvfence-simulation/tests/state_time.rs`.

**Cost.** After a purge, a store of earlier state uploads its blocks before the node refuses them. A client keeps up to 4,096 versions.
