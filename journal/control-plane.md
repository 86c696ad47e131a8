# A control plane that guesses nothing

**Problem.** With default flags all hits stopped 5 s into an outage of etcd. 36 of 69 known issues came from code that inferred whether etcd had been restored, which secret
was right, or when a purge had ended. Each fix had added a timer: the machine had 30 fields besides its view, and 14 kinds of keys.

**Decision.** Serve through an outage by default, and in doubt delay only the return of a purge. [The manual](../docs/membership.md#protocol) has the rules, and
`kvfence-simulation/tests/membership_model` checks them. History ids, founders, the handover of generations, exit probes and purge delays are gone. [etcd-restore.md](etcd-restore.md)
and [outage-default.md](outage-default.md) describe what they replaced.

The machine is a `Joiner` or a `Member` beside a `Process`. One invariant carries most of it: **a member learns only from acknowledged heartbeats, and each is conditional on the one
before.** A restore that undoes any of its knowledge then ends its epoch, so its ring cache, purge log and timers need no validation. Other writes read nothing, and are conditional on the same key.

## Where the build left the design

| Design | Problem | Built |
|---|---|---|
| A joiner uses no promises for 6 s | An outage 3 s after the first start emptied the cache. Waiting in `Standby` would have delayed every join by 6 s. | The wait also ends once every member has a later heartbeat. That is the condition for `Transit` anyway. |
| A replaced remover list counts for 6 s | The first partial lists of a ring of four tolerated no lost node: 1 of 4 served, instead of 3 | The same barrier |
| Draining members are removers | An outage within 6 s after two of six nodes had left ended all four other epochs | They are not, and the barrier retires the old list while they still run |
| Store errors restart all timers | With a restart of etcd every 100 s, lost records stayed, and a purge never returned | Only a gap restarts the timer of a lost record, which has no later heartbeat |
| A witness's heartbeat between two of one's own | A delayed transaction could carry the flag into a restored store | Two successive heartbeats of the witness |
| The ring's largest outage limit | The model found a hidden node whose limit no remaining record had | It is stored, and never decreases |
| No departures | One paused node beside two planned restarts was lost, and a purge waited 5 minutes | A stopped process counts as a vote, for a deleter without a gap. It is a flag in its tombstone. |
| A remover promises if it has missed heartbeats | With 0 to 2 s of delay on each call, 4 of 12 clusters lost blocks; a complete outage lost none | It also promises within T of its own store error |
| An only member has no removers, so no promises | It would lose its blocks in an outage that the last release survived | On etcd it renews alone. Nobody can vote, so it is lost and not removed. |
| Earlier state must follow what its client or node has learned | State from before both was refused beside a surviving member | A joiner asks an older member for the ages of the completions |
| State changes are conditional on the ring's version | Of 1,000 joiners, one would succeed in each round | No condition: a later member starts with a ring that has the step, so a barrier that has held keeps holding |

The model has the barriers, the stored limit and the departures, each with a counterexample for its weakening. The witness's second heartbeat, the wider promises and the only member are runs that it already allows.
The inherited ages have only an argument: no purge returns while a member that lacks it has a lease, and the positions' hash chain shows that the joiner has all of that member's purges.

A member that reloads a secret which most others lack stays in the ring, so that a corrected file keeps its blocks. It is not ready, and reports its handover as done; otherwise no correct node could have joined.

## The store's load

My first guess was that `min_mod_revision` makes a read of the ring cheap. It saves bytes, not time. CPU time of etcd 3.4.23 for a heartbeat with 18 reads, beside 1,000 members (two runs of 1,000):

| Extra read | ms |
|---|---|
| None | 0.52, 0.66 |
| The ring's modified keys, of which there are none | 2.04, 2.13 |
| The whole ring | 2.39, 2.79 |

So each ring change would have cost etcd 1.5 s or more. The version key, which every heartbeat reads, now carries its writer's puts and the two changes before them, and its put count shows whether a reader
has missed others. Only then does a node scan, at a pace that limits the ring to 2^18 visited keys a second. A log in segments would also make those scans cheap, but its rotation conflicts with writers; it was not built.

Joiners read one key, into which the oldest member writes the lowest progress. Machines on the in-memory store, with 5 ms for each transaction and no blocks, in simulated time:

| Nodes | All `Active` after a simultaneous start, with 6 s of quarantine | Conflicts | One join | Its transactions, with the idle ones | Its scans | A third crashes: all rings agree |
|---|---|---|---|---|---|---|
| 3 | 6.2 s | 4 | 0.6 s | 31 | 8 | 6.8 s |
| 48 | 6.9 s | 94 | 1.6 s | 305 | 12 | 7.2 s |
| 480 | 10.5 s | 958 | 3.1 s | 2,436 | 15 | 8.1 s |
| 1,000 | 17.5 s | 1,998 | 4.9 s | 6,950 | 13 | 10.1 s, with 2 lost |

Each change by itself, with 1,000 nodes: letting two heartbeats follow a change at once, at twice the rate, took a join from 13.7 to 5.4 s. The version key's changes took its transactions from 9,809 to 6,950.
Pacing the scans took the start from 9.0 to 17.5 s, which is the price for not overloading etcd.

Before those last two changes, membership threads without blocks ran on one real etcd member, all on three cores of a busy machine, once each. 240 were `Active` after 10 s and 480 after 19 s, without a second epoch.
1,000 saturated the cores and did not converge in 3 minutes, which says little about etcd.

## What no rule can fix

Each case has two runs in which every deciding process has the same inputs, and in one of which the manual requires the action that is wrong in the other.

| Case | Run A | Run B | What holds instead |
|---|---|---|---|
| Only new nodes see a wipe or restore | Old nodes and their clients are cut off from a store that is then wiped, and new nodes start | Separately: an outage, through which the old nodes must serve, and a first start, after which the new ones must | The old nodes stop at their limit, and a purge waits for that |
| A node joined after the restored snapshot | It is cut off, and the store is restored | For it, an election or outage. For the store, it never joined. | The same |
| Two stores at once | Each half of the nodes has its own copy, and does not reach the other | Each half is a cluster whose other nodes have crashed or never ran, and must serve | Nothing; it is an assumption |
| A majority is lost | It is cut off from the store and serves | It has crashed | The others cannot remove it before its limit, so they make it lost |
| A frozen virtual machine | It is frozen, removed and resumed, and a new or frozen client reaches only it | No freeze, and the store and the other nodes are unreachable for 3 s | A running client polls two members every 3 to 6 s and measures the node's clock, and a purge returns 8.5 s after the removal |
| State from before a start without a survivor | Save etcd, purge, stop all nodes, restore, start | The same without the purge | The state is refused in both |
| A hidden node has a longer limit than the new ring has seen | It joins after the snapshot, or before the wipe | It never ran, and the purge must return after the known limit | An assumption |
| One node of two cannot connect to the other | Node 2 has an outbound rule, so node 1 is healthy | Node 1 has an inbound rule, and must leave | Node 1 leaves. Clients keep their connections, so they add no input. |
| An only member has a wrong `--advertise` | The address leads nowhere | It is behind NAT without hairpinning and no client has started, and it must become ready | It leaves once a peer has reported it |
| A client reaches the first node, and its new peers do not | It has an inbound rule for them | They have an outbound rule, and the serving node must stay ready | It stays ready until it is reported |

[Reverts, copies and two restores](reverts-and-copies.md) and [the size of the quorums](removal-quorum.md) have further cases.

## What a client checks itself

**A frozen clock.** A grant has the node's time. Two grants then bound how long its clock has stood still, and `NodeClocks` takes that off the lease, so a short freeze costs no hit. The drift margin
hides up to a sixth of the time since the earlier grant; a slow clock gives the same inputs. The block's age is not corrected, because a client cannot know whether the block is older than the freeze.

| Option | Problem |
|---|---|
| Compare with the last grant | A request from before the freeze is answered after it, proves no lag, and replaces the useful grant |
| Compare with the best grant | The lag decays by only 1/12 of the time, so a node that has renewed its lease would stay unusable for 12 times the freeze |
| Drop old grants with each renewal | Two delayed replies can displace the only timely one |
| Drop them with the first lease that was renewed after a grant with a lag (built) | None found. The node is usable after its next heartbeat. |

**An undone ring.** Nodes that serve on promises cannot notice a restore that undoes only what a killed node has read. Ending the generation after every gap would empty the cache in each outage. So the client
takes an earlier ring from a member with a lease once no node has reported its own for 6 s. Such a member may also just be in an outage, but its ring is then the one that a new client would get.
In the scripted case the client had 14 of 22 possible hits without end, and now has all. The wait ends earlier once every member that reported the ring has failed, if the ring has lost epochs: without those it lacks no node that has blocks.
The client still misses until it has noticed that failure, so a paused member costs one stall.

I had taken this for a matter of misses. But the client also compared the undone revision with that of a later purge's completion, and so **admitted state from before the purge**. Its history continued with any member
of the last ring, though that member had never read the ring. Starting again on the way back is not enough, because a client that is cut off sees only a higher revision. The history now records
what each member has reported, and is lowered to what the confirming member shares. It assumes that two histories never have the same `revision` and `member_revision` for different rings.
The membership model has no clients, so both rules have only `undone_ring.rs`, `node_clocks.rs` and the random schedules. Those now exempt a frozen node only for clients without an answer in the last second before the freeze,
for 9 s, or after a renewal.

## Checks

40,000 random schedules without exemptions for wipes or restores, on two intermediate commits, broke neither fencing nor a purge. One had a false miss: a restore undid a history that only
killed nodes and a client had read. The survivors could not detect it, and the client kept its ring, which had the higher revision and lacked one of them.

Disabling 18 rules one at a time showed that no unit test noticed six
of them. Each now has one.
