Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Moves were abandoned

Found by three independent testers (models), in five scripts. Each case lost blocks in a planned change.

| Trigger | Cause | Fix |
|---|---|---|
| The receiver drains | Its queue was dropped, and only a loss or a join caused a scan | A drain of another member causes one too |
| One damaged frame | Any rejection was taken for a release without moves | Only a malformed message in an intact frame is. A damaged payload is read once more. |
| A put of the same key on the receiver | The block counted as declined, although the put could abort | The offer is repeated |
| A store outage during a drain, or before it | The drain ended at the first moment without a lease, or after a member timeout without weight 0 | It waits until `--drain-timeout`, while its epoch lasts |
| One block's transfer takes over 4 s (a limit that the design listed) | The get had a fixed timeout, and the sender's lease grant expired | Each piece of payload extends the timeout. A probe that finds the same commit gives a new grant, as for a client. |
| One frame takes over 4 s (found by a tester of the previous fix) | The running timer ignored the extended timeout | It follows it (`frame_times_out_only_once_its_deadline_stops_moving`) |
| The draining node cannot connect to one receiver | Only an announcement started a pull | Members ask a draining member every 5 s until it announces blocks |
| The connection limit | Clients held all permits | Other nodes have 6 connections for each member above the limit |

Without the store, the ring does not show that the whole cluster stops. A waiting node therefore asks the others for their status each second, and leaves once
each is stopping or refuses the connection. At first any error counted, and another tester (a model) lost 1,128 of 3,200 blocks through 1.5 s without a route.

A node marks its `Hello` with request id 1. A new message would have made earlier releases close the connection, and the claims are absent without a secret.
With a secret, the mark counts only with member rights. Promises and age inquiries use it too.

**Test.** `interruptions.rs` and `slow_transfers.rs` in `rebalance/tests`, and `drain_that_begins_during_a_store_outage_moves_the_blocks_after_it` and
`node_at_its_connection_limit_refuses_clients_and_drains` in `tests/cli/moves.rs`.

**Cost.** A stop during a store outage can take the whole `--drain-timeout`. If descriptors set the connection limit, clients get an eighth fewer connections.
Nodes of the previous release are still refused at the limit, and connections that never send a `Hello` can hold the reserve for 5 s each.
A drain can cost each other member a connection every 5 s. The sender still closes a connection that blocks a block's transfer for 5 s plus 1 s for each 4 MiB.
