# An independent check of block location

Is a confirmed block ever `not_found` while a node has it? The author of this check did not write the design or its code.

## Promises

| Promise | Rule on the record |
|---|---|
| Every hit is right | Its bytes equal the stand-in state of its tokens and model version, and some store has committed it or may have |
| A call returns within its deadline plus 50 ms | Only a pause of the client, or the calling thread's own wait for a CPU during that call (`schedstat`), excuses more |
| No false miss | No call that began after a store returned `committed` or `already_present` gets `not_found`. There is no allowance for propagation. A block is exempt only if each node that confirmed it has crashed or was paused for 20 s. |
| Joins and drains lose no block | At the end, a new client restores every confirmed block |
| No copy outlives the maximum age | A hit follows some write by less than that time |
| A duplicate does not extend the age | A hit follows the first write by less than that time, unless the duplicate was written during a fault of an earlier copy's node, or within 2 s after it |

## Method

Release builds ran as real processes, each node in a network namespace, with etcd or the coordinator. Six clients ran on three hosts: two writers, two readers,
one that is idle for 4 to 14 s at a time, and one that is created anew for every six reads. One writer and one reader shared a host cache.
Prompts of up to 64 blocks branch at any position and come in two model versions. Stores and reads use slices, also a tail before its parents,
and writers store the same prompt at once. Timeouts range from 2 ms to 1 s. Blocks have 8 KiB, and 2 MiB in one schedule. Four cores of a busy machine ran several schedules at once.

The 15 schedules:

- **Pauses:** six of 1.5 s on 24 nodes, one by one and then at once; one of 20 s; clients paused while the ring changes.
- **Links:** slow senders, slow joiners and slow writers, with joins and drains; cutoffs of a node from one host, another node or the store.
- **Planned changes:** 12 to 24 to 12 nodes; 2 nodes replaced by 12; random overlapping joins and drains; a rolling restart; joins and drains during outages of the store.
- **Others:** two crashes; ring changes, cutoffs and slow links together, with both block sizes.

Thirteen of the runs had a maximum age of 8 s.

## Counts

| Commit | Runs | Calls | Reads of confirmed blocks | Reads after the maximum age | False misses | Wrong hits | Late calls | Excused late calls |
|---|---|---|---|---|---|---|---|---|
| 2d9a099 | 20 | 159,130 | 1,466,037 | 208,889 | 0 | 0 | 0 | 27 for a CPU, 5 paused |
| 234b7b6 | 19 | 149,941 | 1,403,182 | 138,112 | 0 | 0 | 0 | 0 |
| 6be934e | 16 | 126,440 | 1,313,719 | 70,052 | 0 | 0 | 0 | 1 paused |

The nodes' counters showed no eviction for capacity or quota. About 12,000 calls reached their deadline. Besides those paused for 20 s, four nodes began a second epoch, each after an outage
that started within about a second of its join. That lost no confirmed block.

**The check can fail.** On 78f19f5, one run with cutoffs had 85 false misses in 86,585 reads. It also detects each of four changes to a record: wrong bytes, a hit without a commit, a miss and a late call.

## Finds

The first, third, fourth and fifth came from fault scripts of earlier releases, and not from the random schedules.

| Find | Outcome |
|---|---|
| A slice that was stored again during a pause of 3 s got another anchor, was never offered to the paused node, and outlived the maximum age: 73 of 84 slices, without any branch | Fixed in 234b7b6: 0 of 84 |
| While 12 of 24 nodes began to drain, 9 stores failed with `no_target` after at most 22 ms of their timeout | Fixed in 234b7b6: none in 2 runs |
| With 0 to 2 s of delay on each call to etcd, healthy nodes dropped their blocks in 4 of 12 clusters. On 78f19f5: 0 of 11. | Fixed in 69afe20: 0 of 11 |
| A node that paused during another's restart counted as lost, so purges waited for the whole outage limit | Fixed in 7dc961b |
| A configuration file of only comments stopped a node's start | Fixed in cc56cea. An empty file is still refused. |
| Duplicates also keep their own ages without a branch, if a tail was stored before its parents and the second writer avoids the tail's node. Its breaker was still open 0.6 s after a cutoff. | Within the narrowed promise. The rule's 2 s were added for this case, which had 25 hits in one run. |

## Observations

- Only reads have a stall timeout, as on 78f19f5. A client that only stores waited for two deadlines of 1 s on a paused node before it used a substitute.
- With a maximum age, one late node that the client avoids still adds 200 ms to the median store in a small ring.
- A client that was paused while nodes left can fail a store with `connection_failed`, before it has the new ring.

## Wrong guesses

- The first rule on duplicates excused a write during a fault of any node. Narrowing it to the nodes with an earlier copy showed the last find.
- The random schedules seemed to cover duplicates. Their rule excuses any write during the pause, also one that a later offer should correct, so they passed on the commit that had the first find.

## Not covered

Several machines, TLS, rings of over 24 nodes, full nodes, purges, and restores of etcd.
