# 150 purges on 48 nodes filled the coordinator for good

Found by two independent testers (models), in plain use. Purges, joins and heartbeats then failed, and the nodes dropped their blocks at the outage limit.

**Cause.** Each node wrote one count key for each purge, and those of 256 completed and of all incomplete purges stayed: 12,288 keys on 48 nodes. The coordinator's limit of 8,192 was
derived from the members alone. It refused every transaction that created a key, and each transaction that deletes keys also creates one.

**Fix.** Once all members have acknowledged a purge, a member replaces the counts with their sum (`purge_counts.rs`). A lost record writes no count, so that needs no completion, and also runs beside a second ring.
No purge is appended while the unsummed ones could need over 32 × 4,096 keys. `key_limit.rs` derives the coordinator's limit from those bounds, and a full store refuses only rings, joins and purges.

The sum's key is a prefix of the counts' keys, so a node of 0.4.0 reads it without a change. Sums stay for 512 completed purges. Keeping them as long as their purge filled a coordinator of 0.4.0 after 3,200 purges on a few nodes, which an independent tester (a model) found.

| Option | Problem |
|---|---|
| A larger limit | 4,096 incomplete purges on 4,096 nodes are 16 million keys, and etcd would keep them too |
| One key for each node, with all of its counts | A caller reads all of them: 7.7 MB on 480 nodes with a full log. Departed nodes' keys must stay. |
| One key for each node and 64 purges | A rolling restart between purges gives one key for each count again |
| One counter for each purge | Every heartbeat would be conditional on it, so they conflict quadratically |
| Counts in the heartbeat | An oldest member of 0.4.0 never collects them, and the others could not acknowledge |
| Keep the counts of fewer purges | A purge that has removed blocks prints "No block matched" |

A heartbeat whose result was lost repeated its counts. That was harmless with one key for each node, and would add them twice after a sum. They are now dropped when the node reads its acknowledgement. A node of 0.4.0 can still repeat one.

The sums first had a transaction of their own. On an etcd with 700 ms for each `fdatasync` they starved the completions, and an independent tester (a model) saw 24 to 36 of 110 purges fail. They now share the completion's.

**Test.** `tests/key_counts.rs`: 20,160 purges on 48 nodes; 2,000 leaves and crashes on each store, with as many rotations on the restorable one; a full store. The test cluster asserts the limit in every transaction of every test.
On real processes, 200 of 200 purges on 48 nodes returned, in two scripts.

**Cost.** One read of the counts and one transaction for each purge, on each node that has a caller.
