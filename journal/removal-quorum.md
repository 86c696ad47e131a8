# How many votes remove a node?

**Problem.** Two of a node's 8 removers could remove it, so it needed promises from 7. Two crashes during an outage of etcd ended every epoch in a ring of up to 9, and one crash did so in a ring of three.

**Decision.** A majority of the n removers votes (`n / 2 + 1`), so promises from half of them suffice. Only that function changed. `model.rs` uses it, and checks for up to 8 removers that the two quorums intersect.

The two quorums trade against each other. The figures are calculated for 8 removers, and for 16 random nodes of 48 that fail at once:

| Votes | Removers that may be down in an outage | Survivors that keep their blocks if etcd is down too | Failed nodes that are lost instead of removed, if etcd is up |
|---|---|---|---|
| 2 (before) | 1 | 16% | 0.068% |
| 4 | 3 | 74% | 5.6% |
| 5 (built) | 4 | 92% | 21% |

A lost node's keys move 2 s later than a removed one's, and a purge applies at once but returns only at the outage limit, or with `--old-nodes-stopped`. That follows the control plane's rule to delay only
the return of a purge. Four votes would still let a minority of a ring of 9 empty it.

The hit rate does not show the difference. After 16 of 48 real nodes were killed (`measure_large_cluster.py start --nodes 48 --clients 10`, three cores of a busy machine), it was 0.28, 0.33 to 0.38, 0.69 to 0.73 and 0.80
in steps of 3 s. With two votes it was 0.28, 0.33, 0.69 to 0.73 and 0.80 to 0.81. Each had two runs.

## A node cannot survive the loss of more

Let S be a node with fewer than half of its removers, and R its other removers, which are most of them.

- Run A: R has crashed, and the store is down.
- Run B: S is cut off from R and from the store. R runs and reaches the store.

S has the same inputs in both. In B, R has the inputs of a run in which S has crashed. S is at most half of the node and its removers, so the manual requires R to remove the node in 5 to 9 s, and
fencing then forbids it to serve. So it stops in A too. `half_of_a_ring_stops_without_the_store_whether_the_other_half_has_crashed_or_removes_it` has both runs.

In a ring of up to 9 the removers are all other members, so the bound is that of any protocol. In a larger ring it holds for any fixed set of removers: a minority of the ring can be a majority of one node's 8.
Only a set of all members avoids that, and needs N² promise requests a second in an outage, where the load must stay linear.

## What the proof does not cover

It covers removers that failed under 5 s before the outage, or during it. A removal takes longer, and so does the retirement of the old list. [The check](quorum-check.md) has those times.
