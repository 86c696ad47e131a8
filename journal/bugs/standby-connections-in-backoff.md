# A partition during a check of the standby connections cost healthy nodes their blocks

Found by an independent tester (a model). A partition of 18 s that began within about 40 ms of a check or a reconnection lost 168 to 560 of 1,600 blocks.

**Cause.** All standby connections of a node then had unacknowledged bytes, and stayed in retransmission backoff after the partition. The node discarded
its unproven results, so its next heartbeats failed their condition, and its peers removed it. It would also have given up after 15 s.

**Fix.** An unproven result now counts for everything except the lease. If a silent connection leads to the address that answers, the node waits longer
by the length of the outage, up to TCP's maximum of 2 minutes.
From Linux 6.15 on, its own sockets also retransmit every second. That does not help if etcd's answer was the lost part. Checking the connections in turn would only make the case rarer.

With `--outage-limit`, the first version let a removed node name new removers from a restored ring and serve purged blocks on their promises. Another
tester found that. A promise now gives no lease after an unproven result (`promise_gives_no_lease_after_an_unproven_result`).

**Tests.** `nodes_that_wait_for_a_proof_stay_in_the_ring_and_apply_purges` in the simulation, and `late_answer_on_a_standby_connection_keeps_the_epoch`
on a real etcd. The model of restores has the new rule.

The fix weakened two tests, which a developer (a model) who did not write it then restored:

- `repeated_stalls_do_not_extend_the_wait_for_silent_standby_connections` allowed 8 rounds, and has 4 again. Each stall does add its own length to the wait, but that still ends in the third round.
- No unit test checked any more that only a fenced node waits for a proof, and that a rolled-back or wiped store, or one without the node, ends its epoch without one.
  `only_a_fenced_epoch_that_the_result_could_resume_waits_for_a_proof` has those cases.

**Cost.** Such a node serves nothing until the retransmission. Behind a proxy that keeps connections to a lost host open, nodes rejoin up to 2 minutes
later after a restore that the data does not show.
