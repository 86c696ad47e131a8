# A slow disk on etcd's leader fenced every node

An independent tester (a model) noted that nodes abandon a transaction after 1 s, although a lease lasts 5.5 s. With 500 ms or 900 ms for each
`fdatasync` of the leader alone, all 12 nodes lost their leases.

**Cause.** Each heartbeat committed after its timeout, and so also failed the condition of the next one.

**Fix.** A transaction keeps running after its timeout. A late result raises the timeout to 2.5 s for the next 10 s. A fixed 2.5 s would not do: a
transaction that an election loses must be repeated sooner, and it never has a result. No node was fenced in the same two runs.

The first version let nodes with late results remove those whose transactions still timed out, which lost 872 of 1,600 blocks behind a slow proxy. A late
result therefore restarts the removal timers, as the timeout did before.

**Tests.** `late_result_extends_the_timeout_for_a_while_and_a_lost_one_does_not` in `kvfence-membership`, and `late_results_restart_the_removal_timers` in `kvfence-core`.

**Cost.** An election of nearly 3 s within 10 s of a slow result can fence nodes briefly. With 500 ms on all three members, nodes are still fenced as in
an outage, and keep their blocks.
