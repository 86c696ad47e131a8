# A slow link in both directions

## Problem

A node whose link carried 244 kB/s in both directions, behind a deep queue, lost its epoch in some runs. [The outgoing queue](link-queue.md) was already bounded.
The guess was that an incoming queue of 1.8 s ended a lease of 5.5 s.

## Measurement

A packet capture at the node's port attributed each incoming byte, and timed each transaction. The command is that of [link-queue.md](link-queue.md#a-slow-link-against-a-crash) with `--fault limit=0.125@4s:1`.
The guess was wrong for the coordinator: its nodes kept their epochs behind a queue of up to 2.3 s.

| Phase | Queue | Cause |
|---|---|---|
| The first 2 to 4 s | Outgoing, up to about 4 s. The incoming one is empty. | What sockets took before the first late acknowledgement |
| After that | Incoming, up to 2.3 s | The node's pulls from substitutes, about 80% of the bytes. Two gets of 256 KiB take 2.15 s. |
| After a lost epoch | Incoming, up to 4.9 s | Clients close their breakers for the new epoch and upload, while the node pulls |

**Both lost epochs of the traced run followed a reply that arrived within the lease and was discarded.** One heartbeat was answered after 3.7 s, with 0.8 s of the lease left, and another after 3.0 s, with 0.6 s left.
The node had abandoned each after 2.5 s. A new connection has 1 s for several round trips, which the same queue delays, and its first heartbeat then fails the condition, because the abandoned one took effect.
With etcd the first timeout is 1 s, so a much shorter queue has that effect. Promises do not help, because they have 1 s too. The node ended each epoch itself, at the end of its lease.

## Design

| Change | Why |
|---|---|
| At its timeout, a transaction keeps waiting while the node opens a new connection. Only that connection, or 4.5 s, ends the wait (`reply.rs`). | A link delivers in order, so the handshake cannot pass a queued reply. A transaction that an election or a broken connection has lost is still repeated once the store answers. |

No rule of leases or removals changes. A lease counts from the send time, and a paused process could always get a result late.

| Option | Why not |
|---|---|
| A longer fixed timeout | A lost transaction must be repeated within the lease |
| Reservations at the incoming rate | A reservation without bytes looks the same for a slow writer and a slow link. With the epoch kept, uploads caused no lasting queue in these runs. |
| A window for each sender | The queue is the receiver's, and each new sender would begin with a full get |

These were reasoned through and not built.

**Smaller pulls were built and removed** (the commit "Size the gets of pulls by the link's rate"). After a get that took over 0.5 s, the next had what arrived in that time, and then at most doubled.
That bounded the incoming queue, but the ignored `lossy_node_at_low_load_with_and_without_host_caches` failed with it and passes without it: 386 breakers closed for the lossy node. Why was not traced.

## Results

Scaled down by 64. Two runs shared four cores of a busy machine, so the restore times are noisy.

| Store | Measure | Before | With the wait and smaller pulls |
|---|---|---|---|
| Coordinator, seeds 2 and 3 | Runs with a lost epoch | 2 of 4 | 0 of 5 |
| etcd, seeds 2 to 4 | Runs with a lost epoch | 2 of 5 | 0 of 3 |
| Both | Longest incoming queue from 9 s after the fault on | 1.2 to 4.9 s | 0.5 to 0.6 s |
| | Its median | 0.7 to 2.8 s | 0.3 to 0.4 s |
| | Longest restore from 5 s after the fault on | 93 to 1,004 ms | 76 to 643 ms |

Four of the five runs with the coordinator had an earlier form of the wait, with the same timeouts.

**The wait alone, which is what remains,** had three runs, each alone on its four cores: seed 2 with the coordinator, and seeds 2 and 3 with etcd. These had lost an epoch in 4 of 7 earlier runs. None did now.
The incoming queue reached 2.0 to 2.4 s, and the longest restore from 5 s after the fault on took 65 to 242 ms. So few runs, with less competition for the cores, show no rate.

## Limits

- Restores still stall for up to 7 s after the fault, and at times later, against about 60 ms from 5 s after a crash. In the runs whose logs were read, the node stated its first limit only 3 to 7 s after the fault.
- **Nothing bounds the incoming queue.** Pulls keep it at up to 2.3 s, and uploads add to that. Blocks larger than 32 KiB were not measured.
- Heartbeats are sequential, so a lasting delay of over 2.7 s, or a single one of over 4.5 s, still ends the epoch.
- The expected failures are `link_of_250_kilobytes_per_second_stalls_restores_no_longer_than_a_paused_node` in the simulation, and `node_keeps_its_epoch_behind_a_queue_of_three_seconds` on the membership state machine.
- A node reports a store that is silent on all connections as unreachable after 4.5 s, instead of 1 s with etcd and 2.5 s with the coordinator.
- A transaction that an election has lost is repeated up to 0.2 s later than before, because the pause after an error now follows the new connection.
