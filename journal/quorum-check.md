# Do the new quorum and the evidence in address checks hold?

An independent check of [the removal quorum](removal-quorum.md) and of [reverts and copies](reverts-and-copies.md): by reading, on the in-memory store, in the simulation and on real processes.

## Faults found

| Fault | Evidence | Fix |
|---|---|---|
| With mixed member timeouts, a crashed node was lost instead of removed, which delays purges by 5 minutes. A fast remover marked it before a slow one, whose vote the majority now needs, had voted. | Three nodes with 6 s, 0.6 s and 0.6 s | Every record is timed by the ring's longest member timeout. |
| With mixed timeouts, a revert removed a node during its lease although it reached its remover. One interval of the remover hides several of its heartbeats. | 6 s and 1 s | The same |
| Two histories gave different rings one version. A client then takes a miss as final, and takes the history of its earlier state as shared. | Two joiners at the same revision | `RingVersion` has the version key's nonce, for up to 10 bytes in each response. |
| Removed nodes counted as missing removers for 7 s. | Rings of 2 and 4 on etcd lost all blocks in an outage that began 2 s after a removal. | See below. |
| A client whose undone ring came from a since-paused node reported `not_found`. | The expected failure | See below. |

**No false end of a generation was found.** A reported number was read from the store, a heartbeat is a write and so passes through the log also on a follower or proxy,
and it is compared only with reports that arrived before it was sent. Votes keep the number, and a delayed heartbeat fails its condition.
400 seeds of `stable_generation.rs` kept their generation. Its 16 regular seeds do not detect a missing comparison of those times, so a directed test in `copies.rs` does.

**The quorums intersect while the removers change.** Each list that a restore can bring back needs its own promise quorum, and the votes are stored with the list that they count for.

## Replaced remover lists

The model already retires a list once every member has a later heartbeat. Only the oldest member computed that, and only during joins and drains. Now each node applies it to any result that has all members' heartbeats, which in a ring of up to 9 is every one.
In a larger ring a node reads them all while a list has too few members for a quorum. No safety rule changed.

The table has the time from the crash of most of a node's removers until it survives an outage: the worst of five phases, in steps of 0.5 s. In rings of 3 and 10, some of them are lost instead of removed.

| Nodes | 2 | 3 | 4 | 6 | 8 | 10 | 16 | 48 |
|---|---|---|---|---|---|---|---|---|
| Seconds | 6.5 | 8.5 | 7.5 | 7.5 | 7.5 | 10 | 8.5 | 8.5 |

The two runs prove only the first 5 s. The rest is the time that the manual allows for a removal, and the heartbeats that spread it. A promise from every member could replace the last of those, but is a new safety rule for about 1 s.
In a ring of over 9, a list that still has a quorum waits for 6 s, because a read of all heartbeats by each node would not be linear.

## Undone rings

No proof exists, because a client can ask. Only two kinds of undone ring can lack a node with blocks within a lease. One has lost epochs. The other ends with a registration: its only source can be a joiner that the restore has hidden,
whose removal no later join waits for. The earlier rule missed that one.

Under such a ring, a miss from a node with another member revision is `ring_changed`. Once the ring's last report is 250 ms old, the client asks that node and then the reporters, and takes the earlier ring unless one confirms the current one.
That replaces the test of whether the reporters have failed. For all rings the rule would be simpler, but would rename the misses of each lagging node after every change.

## The assumptions

| Claim | Result |
|---|---|
| A node stops in an outage if most of its removers are down | Not refuted. In a ring of over 9 it is proven only for a fixed set of removers. |
| A revert can remove a node during its lease | Refuted for mixed timeouts, and fixed. It holds if no remover that has the store exchanges a message with the node. The runs prove an overlap of 1 s, and 5.5 s is its limit. |
| Two copies of the store have two rings | Holds for nodes that do not reach each other. Refuted for the others: running processes know their former members, and the manual has no procedure that splits a ring. A known issue. |
| Two restores within 6 s | Not refuted. etcd's term and cluster id do not help, because a copied data directory looks like a restart. |
| Earlier state is refused after many purges | Holds for many scopes, with some bound. Refuted for purges of one scope and a restart of all nodes, because the store could keep the scopes too. It now [does](#dropped-purges-in-the-store). |
| A restored store never repeats a version | Refuted, and fixed |

## The cost of a majority

Of 100,000 random sets of crashed nodes in one ring of 48, this share leaves a lost node, so that a purge returns only at the outage limit:

| Crashed | 6 | 8 | 12 |
|---|---|---|---|
| Share | 1.0% | 7.0% | 49% |

Up to 4 never do. On the in-memory store, a purge that starts with the crash of 6 of 48 returns within 18 s.

## Real processes

etcd 3.4.23, one network namespace for each node, and a client whose calls are recorded and checked. 11 scenarios ran before the fixes and 17 after them, with 740,000 hits.
None had wrong bytes, a hit after a purge, a hit from a removed epoch or a late call. No real etcd was reverted without closing its connections.

| Scenario | Result |
|---|---|
| 130 s of paused, slow and restarted members of three, a gRPC proxy, paused and isolated nodes; then a rolling restart. Rings of 3 and 10. | The generation stayed in all four runs. In one, two nodes that used only a killed member of etcd were fenced. |
| A crash of 1 of 2, 1 of 3, and 4 of 10, with a purge | Removed after 6.2 to 7.1 s. The purge returned after 14.6 to 15.5 s. |
| An outage 2 s after the removal of half of a ring of 2 or 4 | All blocks were lost before the fix, and none after it. |
| A join and a drain 0.25 s before an outage | Rings of 3, 4 and 10 kept their epochs. In a ring of 2 the other node stopped; with 2 s, after the fix, it did not. |
| One of three nodes moves to a copy of etcd | Both copies ended the generation. In a second run the node was cut off for a whole lease first, and only its copy did. |
| Restores, hidden rings, random faults and the loss of a third, from the earlier check | Passed |

`--old-nodes-stopped` covers only members that were lost before the purge was recorded. One that was lost just after it delayed a purge by 5 minutes; the command says to repeat it.

## The changed fault tests

- The two tests that now block address checks keep their assertions. Without the block they would test the new detection instead of the old rule.
- `RemoveWithOneVoteLess` is stricter than its predecessor. The membership model has at most two removers, so larger quorums rest on `model.rs`.
- The four directed schedules detect their defects with 6 to 16 of 16 seeds, and add a control run. They no longer show that the random schedules reach those faults.
- The test of a replaced list had asserted the 7 s that are now fixed. It keeps its delays in a ring of 16, and a second one withholds one member's heartbeat.

`membership_model`, `model`, `move_model` and `cache_model` pass.

## A second review, of the fixes above

By reading and by mutations, without real processes. No stale hit was found.

| Fix | Verdict |
|---|---|
| Earlier retirement | The quorums still intersect. A restore that brings the list back undoes an acknowledged heartbeat or the registration of every member, which ends their epochs. A node that was lost or removed is not counted, but has a gap, and after a gap it neither votes nor counts stored votes on an earlier list. |
| Longest member timeout | The maximum includes the record's own timeout, so a removal only becomes later. |
| Nonce | It only makes more versions unequal. |
| Undone rings | An earlier ring changes which nodes a client asks. A hit still needs the epoch's lease, and a purge waits for lost members. |

**The replaced fault test was less strict.** Its delay began at the store's removal instead of the node's read of it. It now waits for that read, and has a third delay of 5.5 s. These values in place of the list's 6 s fail it:

| Test | 2 s | 3 s | 4 s | 5 s | 8 s |
|---|---|---|---|---|---|
| Original | fails | fails | passes | passes | fails |
| Replacement | fails | passes | passes | passes | fails |
| Now | fails | fails | fails | fails | fails |

A barrier that ignores the other members fails three tests. The membership tests of `kvfence-core` still pass if `compute_progress` accepts an outdated ring, so that condition rested on the reading until `outdated_ring_gives_no_progress_although_all_of_its_heartbeats_are_current`.

## Dropped purges in the store

An append that drops purges now also writes `dropped-purges`: the scopes that the nodes keep, each with its completion's revision. The append is conditional on the last purge, so the value belongs to exactly the log that it is read with.
Only a store that cannot be restored has it. On any other, a restart of all nodes refuses all earlier state anyway.

With 4,096 scopes the value has about 70 KB (calculated), which exceeded a coordinator's limit of 64 KiB and would have blocked every later purge. The in-memory tests have no such limit. Members may now send 256 KiB, and a test builds the largest append.
One key for each scope would write less, but needs a second eviction rule and 4,096 of a coordinator's 8,192 keys.

## A former member on a copy of the store

This check left it open, and [a later change](second-ring.md) fixed it. A process would have to keep the addresses of the ended generation's members, and ask each for its generation before it completes a purge. One that serves in another generation would delay the purge, with a new `PurgeWaitCause`.
Joiners must inherit the list, because any member can complete a purge, so it belongs in the new generation's keys. It also needs a rule that ends an entry: an unreachable address is a crashed node or a partition, and a reachable one can belong to another cluster by now.
That is a new peer request, a new record and a new wait in the membership model. A check by only the surviving processes would pass the test, and fail again after one join.
