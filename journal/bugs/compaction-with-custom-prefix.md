# Clusters under a custom prefix never compacted etcd

Found by an independent tester (a model), with two clusters under `--etcd-prefix /cache`.

**Cause.** Each took the other's keys for those of another application. Only clusters under the default prefix were exempt.

**Fix.** The check walks through etcd's keys, and skips each prefix that has a kvfence generation. Exempting the whole custom prefix would be wrong,
because other applications may share it.

**Test.** `other_cluster_under_a_custom_prefix_is_no_other_application` in `kvfence-membership/tests/etcd.rs`.

**Cost.** A few reads for each such cluster, once in 1,024 revisions. The warning no longer has the number of foreign keys.
