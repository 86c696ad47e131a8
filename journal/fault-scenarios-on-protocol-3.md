# The fault scenarios on protocol 3

The new control plane and the rule of location changed several promises. The question for each failing scenario was whether the product or the test was wrong, and how a
replacement could stay as strict. A replacement counted only if the scenario still caught its mutations.

Of the 31 scenarios, 26 passed unchanged once the testbed let peers reach a node during its join.

| Scenario | Failure | Wrong | Change |
|---|---|---|---|
| `failover` | 345 duplicates outlived an older copy | The product, then the test | See below |
| `store-outage` on etcd | A node that was paused during the outage stayed lost, because nobody votes after a gap | The test | It waits until the node is no member |
| `store-wipe` on etcd, `purge-restart` | A purge waited 5 minutes for hidden or lost nodes | The test | The purge states that the old nodes have stopped. So does the soak's. |
| `trickle` | No read ended `fenced`, because the client now asks the other candidates after a removal | The test | It requires reads in flight and trickled pieces while the lease ends. I3 judges their results. |

## Lost members weakened I3

The checker took an epoch's end from the first ring without it. A lost member stays listed for up to 5 minutes, so a paused node could have served unnoticed.
The harness now records the end of the lease for each pause that outlasts it. That is earlier than any removal, so all scenarios with pauses became stricter.

## Hidden nodes

A node that a wipe hides may serve for the outage limit. Granting that in every scenario would have ended the check of I3 in `store-wipe` and the soak. They pass without it:
a node that alone misses the wipe gets no promises from peers that have seen the new generation. Only the new scenario `hidden-nodes`, and a load on a user's cluster, grant it.

## Ages of duplicates

A substitute offered its copy up to 2 s after the commit. If the older copy expired first, the duplicate kept an age of zero. With a prompt offer, 23 violations remained in one run.
Those were copies with different anchors, whose writer was cut off from the older one. No offer links them, and the promise now covers only the nodes that the writer reaches.

| Option | Result |
|---|---|
| Excuse a cut-off writer only if the placements differ | The proxies would have to match reservations to requests. Not built. |
| Excuse every put of a writer that is cut off from the older copy's node | No put of the load would check the receipt's age any more |
| That, and the auditor puts on substitutes without asking the first target | Chosen. It catches the mutation `receipt-age`. |
| Excuse it only if the older copy is on another node than the first block of its run | Added later. Any other copy is on one of the run's two targets, which an offer links. |

## False misses

In `join-leave`, `ring-churn`, `rolling-restart` and `client-cutoff`, any `not_found` after a confirmation of the block is a violation, with no allowance for propagation. Real clients write only
to targets, so in `join-leave` the auditor offers the next prompts to random nodes. That catches a node which accepts a block where no reader looks.
