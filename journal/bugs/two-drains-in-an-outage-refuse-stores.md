# Two nodes that drain in one outage refuse the stores of their shared runs (open)

**Found by** an independent tester (a model). From 6 s after the signals until the store returned, 12 to 14 stores in each of 4 runs failed as `no_target`.

**Cause.** An [overdue drain](drain-beside-old-rings.md) takes no block. Without the store, clients keep both nodes as the targets of some runs.

**Why it is open.** Before overdue drains, these stores succeeded, and were lost with all other blocks of both nodes unless the store returned in time. That bug was worse, so its fix stays.
A draining node could accept the stores of runs whose other target has refused its offers. It would confirm blocks that it then loses at its timeout. That has not been tried.

**Test.** `each_run_has_a_target_while_two_nodes_drain_in_an_outage` is expected to fail.
