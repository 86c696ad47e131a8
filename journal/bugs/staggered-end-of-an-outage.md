# The first node that got etcd back emptied the cache

**Found by** an independent tester (a model). After a change of etcd's password, one of 6 nodes got the new file 12 s before the others. The other five dropped their blocks: 93 of 600 hits.

**Causes.**

- Any node made a record lost after 8 s of silence, although its node was serving on promises and answered.
- A remover stopped promising 6 s after it had the store back. Once most of a node's removers were back, its lease ended. The tester's run had only the first cause.

**Fix.**

- Before it makes a record lost, a node or a joiner sends `GetLease` to that member, and waits while the answer is a lease on promises. Nodes of 0.4.0 answer that request. A lease that rests on heartbeats
  belongs to another store, and delays nothing.
- A remover keeps promising to a node until it reads a heartbeat that is later than its own first result after an outage: store errors, and 6 s without a result.

Both only delay a removal, and the model already allows any promise at any time, so no safety rule changed. The script now has 600 of 600 hits.

**A first version promised too often.** It counted the heartbeats that a remover had read since any late result, and began at 0 for a new node. The scenario `join-faults` cuts a node off from the store just after its join.
That node kept its promises, and a purge waited for its outage limit.

**So did a second,** as another independent tester (a model) found. Any store error counted, so a pause of etcd of 2.2 s kept a node that then alone lost etcd on promises. With an outage limit of 90 s, purges took 91 to 93 s
instead of 18 s, and one of two drains timed out and lost 9 of 200 blocks. The purge called the node lost and recommended `--old-nodes-stopped`, which does not end that wait. It now announces the cause `Leases`, for which
no release's command recommends the flag, and today's command names the remedy. A new cause would have needed a capability.

**Rejected without a run.** Always promising would let one node that alone loses the store stop joins and purges for 275 s. Renewing every running promise would do the same for a node that is cut off within 6 s
after an outage. Counting promise requests as a sign of life misses the nodes that read all heartbeats and are no removers, such as a restarted process.

**Cost.** A member that stays without the store after an outage of over 6 s, or a majority without it, now stays in the ring for up to 275 s instead of 10 s. Joins and purges wait for it, and [a drain takes 6 s longer](drain-beside-old-rings.md).
After a shorter outage, a minority that stays without the store is removed, as in 0.4.0, but [half of the ring is not](half-of-the-ring-after-a-short-outage.md). Nodes of 0.4.0 in the ring still make others lost.

**Tests.** `partial_outages.rs` in `kvfence-core`, and `outage_that_ends_for_each_node_at_another_time_ends_no_epoch` in the simulation. Five tests or fixtures had used the bug to get a lost node that serves.
They now cut that node off from the one that makes it lost, and their assertions are unchanged.
