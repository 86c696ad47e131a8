# With an outage limit, no node serves after a restore of etcd

Open. Found by an independent tester (a model). Four nodes stopped, etcd was restored, and they started at new addresses. None served after 70 s, with `--outage-limit 15m`.

**Cause.** The snapshot has the members' keys but not their departures. Their removers no longer exist, so only the outage limit removes them.

**Why it has no fix.** The new nodes see silent records and addresses that do not answer. They see the same without a restore, if the old nodes are cut off together and
serve on each other's promises. An earlier join would then let a purge return while those still serve its blocks. Only the operator knows that they have stopped, and can delete their keys.

**Test.** `node_at_a_new_address_joins_on_a_snapshot_that_lacks_the_departures` is expected to fail.
