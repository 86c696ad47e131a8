# How does a purge learn of a ring on another store?

**Problem.** When some nodes switched to a copy of etcd, all dropped their blocks and formed two rings. A purge then returned although it had reached only one, and [the check](quorum-check.md) showed that the nodes could have known.

**Decision.** The store keeps the addresses of former members, and the member that completes purges asks them. `former_members.rs` has the rules:

- The test is one for all cases: a lease runs under an epoch that the store does not list. By fencing, one history of one store has no such lease, apart from hidden nodes, for which a purge waits anyway.
- Such a *sighting* is stored, and counts like a lost record. It ends when the address answers without that lease or joins, at the node's outage limit, or with `--old-nodes-stopped`. The next round restores it if the node still answers, so the flag cannot override evidence.
- A request has the sender's address and an answer the receiver's successors, so one contact in either direction links two rings, also while all of their nodes are replaced.

The round runs during the final wait, so a purge after a crash takes as long as before. Each heartbeat reads one more prefix, which is empty in a cluster with one store.

| Option | Problem |
|---|---|
| Only the surviving processes ask | Fails after a join or a restart |
| Keep only the members of an ended generation, as the check proposed | Misses a node that restarts on the copy, and two halves that removed each other during a partition. Both keep the generation. |
| Compare generations | The same two cases |
| Store the other ring under `summaries/` | Collides with the own summary if both have one generation |
| Forward the purge | The other ring can be unreachable later, so it still needs the wait, and it hides a split that halves the hit rate |
| Stop the smaller ring | Both can decide to stop or to stay from outdated sizes, and it drops blocks that a wait does not need to |
| End an entry when its address refuses the secret | A joiner refuses every secret until it is linked. Only another cluster name ends an entry. |

Two details came from the model's defects and from reading. An answer without a lease does not count while grants of the last one run (`AnswerDuringOldGrants`), and for the same reason a process joins only after them.
A list that was empty at the acknowledgements first exempted that purge for good, although a survivor could add an address during the final wait. It now exempts only while it is empty.

The membership model has a node that renews on a copy, and a rejoin that carries its address. Each of four weakenings has a counterexample. It has one address, and every request is answered.

## What an independent check found

It tried to reach a state that neither proof below covers, on real processes with two etcd instances and then in `second_rings.rs`. It found two, and two faults of the remedies.

| Run | Result | Cause | Change |
|---|---|---|---|
| A node is replaced under its name at a new address, on a copy | The purge returned after 9.5 s, and 60 of 60 blocks still hit | The copy had the other ring's addresses only in lost records, which nobody asked for 5 minutes | Making a record lost also stores its address |
| Both stores are wiped during a partition of 4 s | The purge returned | The sightings ended with the generation, although every process had read them | An ended epoch keeps their addresses |
| A node restarts on a copy | The smaller ring stayed ready and reported nothing for 5 minutes | Its store listed the other ring's leases, as lost | A lost record whose node has no gap is a sighting |
| `--old-nodes-stopped` directly after the second ring has stopped | The purge waited for the whole outage limit | The last round's answer was stored after the statement. The test had waited 3 s. | A round that began before the statement stores no sighting, and is not clear if it saw one |

The model has no lost record on the second store, so it could not find the first and third.

## What remains

**The rings do not reach each other.** In one run, X crashes. In the other it switches to a copy and is cut off from the ring, while clients still reach it. The ring's members have the same inputs, and in the first run the manual requires
that a purge returns. X has the inputs of a crash of the others, after which it must serve. If the partition begins after a sighting, the same holds from the outage limit on, which is when the manual lets a purge pass any silent node.
The run needs a client that reaches only X. One that reaches both rings could carry the evidence, but only the commands compare rings, and only those of their seeds.
An address that does not answer within a request's timeout has the inputs of a paused node, and one that refuses the secret those of another cluster. `silent_second_ring_delays_a_purge_until_its_outage_limit_or_the_operators_statement` has the times.

**Neither ring has an address of the other.** If every process that knew the other side ends before it has written to its store, the remaining ones have the inputs of a first start. And the store is bounded while departures are not,
so two sets of former members leave the same keys, and one of them has an address that is never asked. The bound of 32 is a choice: it is one round's connections. A sighted address is never dropped for it, so it matters only
if both rings see 32 departures from distinct addresses before their first contact.

**The price.** Two clusters with one name and one secret become each other's second ring if an address passes from one to the other. A client with that seed could not tell them apart either.
