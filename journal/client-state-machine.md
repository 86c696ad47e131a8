# The client as one state machine

> **Partly replaced:** [circuit breakers](circuit-breaker.md) replace its health states (437b149), and [the driver ends calls](client-deadlines.md) (8c1c536). Commit a434820 has this design.

## Problem

The client of 0.1.0 had seven modules that imported each other around a shared router, about twelve heuristics and seventy
constants. Slow nodes, overload and 4,000 clients each failed in their own way. The simulation ran a 137-line imitation of the
client, so it checked none of its decisions, and a test of timing needed real processes and a quiet machine.

## Design

`state` takes events and the time, and returns actions. It has no socket, clock, thread or lock, and sees only the hash of a
payload. `io` and the simulation are its two drivers.

| Option | Verdict |
|---|---|
| A state machine for each connection, as in quinn | Not built. A prefix, a node's health and the ring each span connections, so the decisions that failed would stay outside. |
| One task that owns the state, with channels | Not built. Each block would cost two wake-ups before its final check. |
| **One state machine behind one lock** | The final check reads the ring, the call and the time in one step. Copying and hashing happen outside the lock. |

The lock was the first cost. A thread that lost its core while holding it stopped all of the client's sockets, and I/O threads
made 20 times the futex calls of 0.1.0. They now queue their events, and whichever thread has the lock runs them (`0998deb`).

## Three mechanisms

| Mechanism | Replaces |
|---|---|
| A window of requests for each call, after a probe has found where the prefix ends | Read-ahead behind holes, the earlier pacing, and shared block lists |
| The node's backlog, announced as a wait, as the only load signal | The load monitors of the node's threads |
| One health state for each node, on the client's own evidence ([node-health.md](node-health.md)) | Reports to two monitor nodes, their verdicts and holds, and shadow restores |

A reserve also names its position and its chain, in place of the node's timing heuristic.

## What went wrong

- **Checks and advice fed an overload.** When the machine's CPU was the limit, replies were late, each late reply prompted a check,
  and each verdict prompted a check by every client. The cluster did not recover when the load fell. Each client now has a budget for
  false suspicions and one for false advice, four at once and one in 2 s, and a node relays two pieces of advice in 4 s (`9d9747e`).
- **Keepalives fed it too.** Each connection with a queued get sent a ping every 20 ms: 38,000 a second, most of a node's thread. One
  ping now speaks for all connections to a node (`3b7f058`).
- **Rechecks of the host cache** cost each client a request to every node each second, and now run in rounds 10 s apart.

- **A paused node tipped a machine at 70% CPU over for good** (7 of 7 runs, 400 clients and 48 nodes on 8 cores): every node looked
  silent, and each of 19,200 connections then ticked every 10 ms. After the changes in [node-health.md](node-health.md) the collapse no
  longer appeared on 8 or 10 faster cores. Two further bounds followed from the same reading: a connection to an avoided node ticks every
  250 ms, and at most an eighth of the ring is avoided for silence. On 10 shared cores, the builds with and without them both recovered,
  so their own gain is not shown.

## Overload on real links

The simulation met the goal at three times the highest load from the start (p99 328 ms), but real processes had a p99 at the deadline.
A log of each get showed why. While an overload begins, a node's estimate of its link is too high, and gets that were told 50 ms took
up to 900 ms. A restore that met its deadline then paced the next ones, which made each of their windows wait again.

| Rule | Result |
|---|---|
| Trust the announced wait | p99 1,004 ms on 12 nodes |
| The age of a node's oldest get as its wait | Not built: at three times the load, the queue is three times as long by the time that this age reaches the limit |
| **The client cancels a get that has not begun at 29% of the timeout** | p99 319 ms on 48 nodes at 2.9 times the highest load; 325 ms in the simulation |

The cost is work behind the new hole: on a busy machine, the links were 99% busy and about 78% of their payload was in a returned prefix.

The same reading found a fault in the first version. A large restore over several connections to one node waited behind its own
parts, and the node refused the last ones; since the parts were interleaved, the prefix ended after a few blocks. Parts are now
contiguous, and only a call's sole get to a node has a limit on its wait.

## Smaller decisions

| Question | Choice |
|---|---|
| When can a get stand in for the probe? | Without a host cache, if no owner's last wait exceeded a 32nd of the timeout. A limit in bytes was rejected, because the scaled-down benchmark would then take another path than a real cluster. |
| How is a lease renewed after a long transfer? | By a probe that must find the same commit id. The cluster-wide purge revision of 0.1.0 let another tenant's purge fail a renewal. |
| Which requests survive the loss of their connection? | Probes, gets and reserves, twice, and only after the old connection's task has ended. An upload that has begun is aborted. |
| Can an async call borrow its buffer? | Only with a copy, because a leaked future ends the borrow while I/O threads still write. The calls that own their buffers have no copy. |
| Which ring of another generation is taken? | Only a seed's, and while the old generation still answers, only one that shares a member's name and address. A seed whose own address passes to another cluster with the same name and secret cannot be told from a restart. |

## The simulation

It drives the production `State`, `Scheduler`, `BlockStore` and membership machine. A block has 48 real bytes that identify its
put, and links are charged its full size. A connection is two ordered streams with a fixed window, over one queue for each direction
of each link. A lost packet costs a round trip, or 50 ms if it is the last one or is lost twice. Processes take no CPU time, so the
overload above cannot happen there.

- The checker sees a block at the moment of its final check, not at the call's end: an epoch may be removed in between.
- 5,000 random schedules and 100 with misdirected responses and resets found no wrong hit, late call, repeated result or leftover entry.
- The production client made one injected defect undetectable in 5,000 schedules: renewing a block's lease across a purge needs
  a call that outlasts the purge. A schedule that pauses the clients in mid-restore finds it at seed 1,254.
- The first check of the maximum age used the true time, and failed in 14 of 500 schedules. The age is counted on the owner's clock,
  which the simulation runs up to 4% slow, and the drift margin covered only the remainder. The check used that clock for a while,
  which weakened the guarantee. Nodes now subtract the margin from the whole age, and the check uses the true time again.
- Tenants share their keys in the simulation, so that only the namespace separates them. With misdirected responses this gave a
  wrong hit, because the checksum is bound to the key alone. Real keys contain the tenant, so those schedules use one namespace.
