# Two targets for a run, or three

## Problem

The loss of a third of the nodes [recomputes 26 to 36% more](location-results.md) than in 0.3.0, which stored a run on any node. With two targets, a ninth of the runs cannot be stored until the dead nodes are removed.

## Measurement

A variant of 67673e6 took the first three members for a run's key as targets and candidates (`rank_leading_members::<3>` in `location.rs`), and had a scenario that kills every third node.
The runs are simulated and scaled down: `kvfence-simulation measure kill --nodes 24 --seconds 40 --compute-time-per-block 12ms`, with seeds 1 to 3.

| Recomputed GPU seconds | Two targets | Three |
|---|---|---|
| One node is killed | 167, 143, 167 | 167, 143, 167 |
| 8 of 24 nodes are killed | 940, 944, 1,022 | 734, 708, 751 |

A third target saves 22 to 27% in the second row, which is about the whole difference from 0.3.0. That is 206 to 271 GPU seconds, or what this cluster computes in 9 to 12 s without a fault.
It saves nothing for one node, and no latency or hit rate changed without a fault.

## Decision

A run keeps two targets. By the rule, a third adds one request to each restore that ends in a miss, which is nearly each one (16 become 17 on `tellwick`), and one to each run's inquiry for ages (14 become 16).
It is also one more node whose pause delays a miss. Those costs are permanent, and both counts already miss their goals for CPU time. The gain needs several crashes within the 6 s before a removal.
Choose three if clusters come to span failure domains that each hold a large part of the nodes.
