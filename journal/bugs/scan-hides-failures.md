Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# A miss inside a run hid a node's failure

Found by an independent tester (a model), in the [fix for hidden continuations](hidden-continuations.md). With a paused node and a timeout of 0.15 s,
misses ended as `deadline` and named a healthy node.

**Cause.** A scan probes several members at once, but its blocks kept the member that was asked before. A probe that failed, or that an open breaker
prevented, also counted as an absent block, although that member may hold it.

**Fix.** During a scan, its blocks name a member that has not replied. If the owner of an earlier key failed or was skipped, its reason replaces `not_found`.
The failure of a previous owner remains a miss.

**Test.** `miss_inside_a_run_names_an_earlier_keys_owner_that_failed_or_is_silent` in the client's `failover.rs`. It replaces a test that expected `not_found`.

**Cost.** While a node is unavailable, more misses have its reason. A call whose timeout is below `stall_timeout` still waits for it, until the breaker opens.
