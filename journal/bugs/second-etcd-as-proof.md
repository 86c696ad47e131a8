# A connection to a second etcd counted as proof against a restore

An independent tester (a model) noted that nodes ignore etcd's cluster id. If `--membership` also led to another etcd cluster, such as the old one
beside its restored replacement, a standby connection to it survived the restore. A removed node could then resume with purged blocks.

**Fix.** A proof must come from the cluster of both the last result and the new one. A node logs a warning when the cluster changes.

**Test.** `standby_connection_to_another_etcd_cluster_proves_nothing` in `kvfence-membership/tests/etcd.rs`.

**Cost.** None. Nodes that use different stores at the same time still form two rings; see [limits-of-fencing.md](limits-of-fencing.md).
