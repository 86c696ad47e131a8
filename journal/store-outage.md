# Serving through an outage of the membership store

## Problem

With heartbeats alone, every node is fenced 5.5 s into an outage. A node cannot tell "the store is down" from "I am cut
off and being removed", so to go on it needs a promise from whoever could remove it.

## Options

Only the first and the last were built; `--outage-limit 0s` selects the first. The percentages are binomial estimates
of the lost nodes that stay in the ring until the outage limit, when a third of a large cluster goes silent.

| Option | One node lost during an outage | Stuck after a loss | Verdict |
|---|---|---|---|
| No promises | All nodes are fenced already | None | Kept as a setting |
| 3 removers, all must promise, any may remove | Fences 3 more; in a cluster of 4, all | 3.7% | Too fragile |
| The same, but only a node with a lease may promise | Fences the whole ring in a cascade | None | Too fragile |
| One committee of 5, 3 must promise | No effect | All of them, in 21% of such losses | Concentrates the risk |
| 8 removers, 7 must promise, 2 votes remove | No effect | 0.26% | Chosen |

Votes are stored in the silent node's own key, so a heartbeat clears them and they need no clean-up.

In simulated time, 48 nodes served through a 10-minute outage with no node fenced and at least 99% hits. On real processes
the longest outage in these tests was 12 s.

## What cannot be had

A node that reaches the store, but none of a group that could be serving on promises, must not remove that group. So a
fully restarted cluster would wait 15 minutes for its predecessors. Another incarnation at the address therefore counts as
proof that the process has exited. Silence does not: the simulation breaks fencing with that shortcut (`TreatSilenceAsExit`).

At first any refused connection was proof too. That was wrong: in a test with a rejecting firewall, one node deleted four
that were serving on promises, and clients accepted 6,301 blocks under removed epochs. A refusal now counts only on
loopback. The simulation had missed it, because its partitions only drop messages.

## Purge

The first design was that a node applies a purge before it renews its lease, and the purge returns after T. The model
checker refutes that once promises exist: the purge is recorded, the node never reads it, a promise extends the lease, and
the purge returns. A purge now waits until each member has reported it or been removed. It also needs T after that, for
grants that clients still hold; without that wait the checker finds a second counterexample.

## Wipe

The first design was a quarantine of T that each old member restarts on arrival. With three removers the checker refutes
it in 7 steps: the store is wiped, one remover notices, the other two keep promising, and the quarantine ends. The member
that notices now tells its successors and holds the quarantine while a quorum is unaccounted for. The model then holds.
It assumes that this member knows the true remover list and keeps reaching the store.

One counterexample remains: the store is wiped, only new nodes reach it, and the old ones keep promising each other. To
the new nodes this is the same as a first start. Any design that serves through a 10-minute outage must either accept it
or wait out the outage limit on every empty store. The first decision was to accept it, because the two groups are then
separate clusters and the bytes are right. The independent check then reproduced it under default flags, with 1,180 hits
under removed epochs and 456 after a purge. A default must be strict, so the default is now `--outage-limit 0s`, which is
strict through any wipe, and promises are an option. The warm resume of that default is limited to outages that provably
were not restores; see [etcd-restore.md](etcd-restore.md).

Seeds 0 to 999,999 of the simulation had 35,116,033 hits, 1,125,234 removals, 215,154 purges and no
violation. The checker exempted 1,104 epochs that served on promises after a wipe or restore.

| Model | 1 remover | 2 | 3 |
|---|---|---|---|
| Outage limit | 1,125 states | 11,544 | 109,740 |
| Purge | 1,888 | 13,062 | 59,373 |
| Wipe | 2,440 | 28,716 | 237,374 |

The model has a fixed remover list, exact clocks and no probes. The simulation covers those.

## A window at start

A node is protected only by the removers that its stored record names. A test that stopped etcd within milliseconds of
the last join fenced a node, probably because its record still had a shorter list. A node now sends a changed list at once
instead of with the next heartbeat. The window is one round trip, and a node caught in it is fenced, which is safe.
