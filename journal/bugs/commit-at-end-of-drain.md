Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A complete drain lost its last commits

Found by an independent tester (a model). With one slow store call that spanned a drain, 3 of 4 clusters lost 4 committed blocks, and the log said "the drain is complete".

**Cause.** A call keeps the ring of its start, so it still writes to a draining node. The node accepted commits until it left, and queued them only every 100 ms.

**Fix.** When its queues are empty, the node aborts the open puts, refuses new ones, and moves the commits that it has not queued yet. Only then does it leave.

**Test.** `drain_refuses_open_puts_and_waits_for_the_commits_since_the_last_poll` in `node_state.rs`.

**Cost.** Such a call's remaining blocks are refused slightly earlier, and with the reason `out_of_memory`, as at the end of an epoch.
