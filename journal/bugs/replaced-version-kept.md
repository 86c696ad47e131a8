# A replaced model version kept its successor out

Found by an independent tester (a model), in the [fix for a second version](second-version-evicted.md). If the old version had once been idle, its successor's second pass hit 0.00 to 0.14 instead of 1.0.

**Cause.** The longest idle time decays only with inserted bytes, so it stayed while the version only hit.

**Fix.** A new version resets it for the tenant's last used version. After a second tester's find with an earlier canary, an idle time also counts only if
another version of the tenant was used during it. A decay with hits was not built, because it would forget the idle times of a version that works in bursts.

**Test.** `new_version_discards_the_idle_history_only_of_the_last_used_one` and `idle_time_of_the_whole_tenant_does_not_protect_a_version`.

**Cost.** One more map lookup for each insertion. A rarely used version that happens to be the last used one when a new one appears can lose its blocks once.

**No fix exists** for a version that has been idle beside a second model, and is not the last used one when its successor appears.
It goes first only after four times that idle period. See [the proof](../version-ambiguity.md).
