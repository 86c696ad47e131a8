# A node dropped its blocks when its remover stopped in an outage

**Found** in the project's own tests. One of two nodes got SIGTERM just before an outage of the store. The other could not replace it as its remover, and its lease ended when that one stopped. Any larger ring had the same fault once most of a node's removers had stopped.

**Fix.** After a gap, a node also asks every 3 s for a promise of its whole outage limit. A remover grants that only if it is stopping, and has itself been without the store for a member timeout, or [the requester still is](drain-ends-member-on-promises.md). The lease still advances by 5.5 s at a time.
The model already allows a remover to renew its promise forever, and a remover with a running promise leaves no vote in its tombstone.

The message is the same, and 0.4.0 declines a promise of over 6 s.

**Rejected without a run.** Waiting until all members have replaced it would not help, because the outage prevents that.

**Cost.** In an outage, each node makes 8 more calls in 3 s. If the store returns and a node crashes before its next heartbeat, the stopped remover's vote is missing, so that node can become lost.

**Tests.** `member_of_two_survives_an_outage_directly_after_the_other_has_begun_to_stop`, `last_node_serves_until_its_outage_limit_after_all_others_have_stopped_in_the_outage` and `remover_that_leaves_after_the_outage_keeps_its_long_promise`.
