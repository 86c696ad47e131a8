Replaced by [the control plane](control-plane.md). The code that this entry describes is in 78f19f5.

# A default that serves through an etcd outage

The default has changed since: see [outage-measurements.md](outage-measurements.md).

## Problem

With default flags, hits stop 5.5 s into an etcd outage, and a restart of all members that outlasts the leases empties every
node. The goal was a default that serves through 10 minutes and a full restart, with I3 and purge as strict as before.
[store-outage.md](store-outage.md) and [etcd-restore.md](etcd-restore.md) each stopped at one ambiguity. This entry looks for
evidence that removes them, or for rules that make them harmless. **No design reached the goal, so the default stays.**

## The model

`kvfence-simulation/tests/outage_model.rs` has promises, wipes, restores from two snapshots, a node that joined after the
first snapshot, and new nodes without memory. It exempts no epoch. T is 2 ticks and the outage limit L is 7. A design must
keep three invariants:

- **Fencing:** no grant runs under a removed epoch.
- **Purge:** no grant for a purged block runs after the purge has returned.
- **Omission:** no grant runs once the ring has lacked the epoch for T. The default has this bound after a restore.

It must also be able to serve without a quorum, keep its blocks through a long restart, and start and purge on an empty
store well before L.

| Design | States | Breaks | Misses |
|---|---|---|---|
| The default | 447,957 | | Outage, restart |
| Promises (`--outage-limit`) | 117,625 | All three | |
| Promises, and an empty store waits L | 538,300 | Purge, omission | Start |
| Promises, and a purge needs a store that has run for L | 753,176 | Fencing, omission | Start |
| Both waits | 493,619 | Omission | Start |
| Promises, and every new node waits L | 316,035 | | Start |
| Promises only while etcd refuses connections or keeps one open | 105,054 | All three | |
| Promises only while a connection to an old etcd process is open | 367,850 | | Restart |
| The same, if a member without a quorum outlives the replacement's start | 603,501 | All three | Restart |
| No promises; after a restart the removers vouch for the node | 386,851 | Fencing, purge | Outage |

Only the first two designs exist as code, so only they ran in the simulation. With promises it needs its exemption for a
wipe and for a restore (`wipe_that_only_new_nodes_see_splits_the_cluster_unless_promises_are_off`,
`restore_hides_later_nodes_from_a_purge_unless_promises_are_off`). The default needs none.

## Counterexamples

`cargo test -p kvfence-simulation --test outage_model -- --nocapture` prints the shortest ones.

1. **Wipe.** etcd stops and starts empty. The old node does not reach it and gets a promise. New nodes create a generation
   and open it after T.
2. **Restore from before the join.** etcd starts from a snapshot that lacks the old node. There is no quarantine and no
   key to wait for, so a purge returns after T while the node serves on promises. A longer wait on an empty store does not
   apply here.
3. **A refusal is no evidence.** Both sequences work unchanged if the replacement has other addresses, or a firewall
   rejects the old nodes. The old addresses then refuse connections, as in a plain outage.
4. **A survivor is weak evidence.** A restore usually follows a lost quorum. A member that is cut off together with the old
   nodes keeps their connections open while the replacement runs. The default tolerates that member, because it accepts
   only a linearizable read from it.
5. **Vouching.** Save a snapshot, start an empty etcd, let new nodes open it, and restore the snapshot. The removers
   truthfully say that they have not voted.

## Why no design can have everything

Take old nodes and their clients on one side of a partition, and new nodes with an empty store on the other. The old side
has the inputs of an outage with all members down. The new side has the inputs of a first start. Nothing passes between
them, so either the old side stops before the new side opens, or the invariants break. Serving for 10 minutes without any
etcd process therefore means that a first start takes 10 minutes. Counterexample 2 extends this to every start in which no
node continues.

Evidence would have to come from outside: an operator who states at each such start that the old nodes are gone. That is
the instruction that `--outage-limit` already carries, so it is not a default.

## The closest design

Promises with a surviving process would cover a lost quorum and a hung etcd, but not a restart. It was not built, for three
reasons. Counterexample 4 makes it less strict than the default. A hung etcd shows only in TCP acknowledgements, which a
proxy also sends. And promises by default would keep lost nodes in the ring for L when three of four fail together, and
fail purges for that long.
