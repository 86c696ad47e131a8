# After 32 purges, a new node refused earlier state of every tenant

Found by an independent tester (a model). After 33 purges of one tenant and a rolling restart, the nodes refused another tenant's state from before those purges.

**Cause.** The log keeps 32 purges. A node that starts later cannot know the scope of a dropped one, so it assumed every scope.
A revision for each entry would not help, because this state is older than the dropped purge too.

**Fix.** The transaction that makes the log drop an entry also writes `purged-scopes`: the distinct scopes of all purges, and the position of the last one.
A node uses that list, together with the log, only if the log has that position. No purge then lies between the two, and the position's nonce shows that both are of one history.
Otherwise it assumes every scope, as before. A restore reverts both keys together, and earlier releases never read the new one.

**Tests.** `new_node_accepts_state_from_before_33_purges_of_another_tenant`, `new_node_refuses_state_from_before_a_purge_of_its_version_whether_or_not_the_log_has_it`,
`new_node_refuses_state_from_before_a_purge_whose_scope_the_store_has_dropped` and `scopes_of_dropped_purges_are_listed_completely_or_not_at_all`.

**Cost.** One more key of up to 4 KiB in each read of the member list. The names of purged tenants and model versions stay in the store until the next generation.

**Open.** The list ends for good at 4 KiB, which is the room in a request to the coordinator, and after over 32 consecutive purges on nodes of an earlier release.
Expected failure: `new_node_accepts_state_from_before_purges_of_many_other_tenants`.

Another independent tester (a model) found that one purge on a node of an earlier release is enough, if it is the cluster's 33rd. That purge creates the key, and no later one can, because a scope is unknown by then.
So a cluster that had over 32 purges before its upgrade has no list either, until the next generation. After 32 purges on this release, one on the previous release and a rolling upgrade,
0 of 30 blocks of a tenant without purges were accepted, against 30 without the old node. State is only refused, as before the fix.
Writing the key from the first purge on should close the case of one purge. That was not tried.
