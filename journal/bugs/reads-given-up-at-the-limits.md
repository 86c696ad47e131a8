# Nodes and clients gave up reads that had time

Found by an independent tester (a model) on rate-limited links. A trial of two larger redesigns lost against the existing rules, and its four small fixes are the basis of these.

| Observed | Cause | Fix | Test |
|---|---|---|---|
| 16 client hosts were cut off, and the node sent no payload to anyone for 7 s | A full link queue allows one probe in 100 ms, and gave it to the oldest get. Each dead connection went first. | The probe goes to the newest get. A connection whose kernel is silent gets no further grant. After 100 ms without any acknowledgement, a backlog counts in no forecast until its client is heard again. | `queued_gets_of_hosts_that_are_cut_off_do_not_close_the_link`: 29 of 29 gets were late, now 0 |
| A third of 600 simultaneous restores on a new node ended as `node_stalled` | No window before the first overflow | A window of 2 MiB once three hosts have a backlog. It doubles in each round trip without a queue. | `first_burst_of_a_node_queues_no_longer_than_later_ones`: the model's queue was 2.6 s, now under 130 ms |
| On a link with 0.8 of `--link-rate`, 96 to 99% of restores waited for their deadline | The flag hid the measured rate | A measured rate of at least half of the flag counts | `overload_is_refused_on_a_link_that_carries_less_than_its_configured_rate` |
| A third of the restores of a busy node ended as `node_suspected` | Its pongs waited behind its payload | A ping is late only beyond the wait that its node announces | `ping_is_late_only_beyond_the_wait_that_its_node_announces` |

**Wrong guess: the probe's order suffices.** On real processes 7 of 20 restores were still refused, because the forecast counted the dead connections that had not had a grant yet. Leaving out the hosts that have
a silent connection removed one host in 100 ms (41 of 41 gets refused in the model), and ignoring the backlog only during a silence left 2 of 40.

**Wrong guess: the window can apply from the start.** With any growth, one client at a round trip of 80 ms took 2.57 s for 2.15 s of link time, because each node sees its first large burst only in the second call.
One or two hosts therefore still start without a window.

## What a check of these fixes found

An independent tester (a model) showed three regressions of the first versions, and one remaining case.

| First version | Effect | Now |
|---|---|---|
| Any lower measured rate replaces the flag | Four hosts with 2 MB/s looked like the link, and a fast host got 0.02 of its blocks. The flag was the remedy for that. | Only down to half (`slow_hosts_do_not_replace_the_configured_rate`). A link below half is open: the node has no evidence that separates the two. |
| Any announced wait excuses a late ping | With the flag, a delay of 60 ms itself gives a wait of 100 us, so that node was never avoided | The wait is subtracted |
| No returned block gets a second start timeout | Beside a paused replica, 96 of 128 restores with a timeout of 0.6 s were refused | Only if the replica was overloaded, not if it has failed (`block_whose_replica_fails_late_gets_a_whole_start_timeout_at_the_first_node`) |
| The newest get is the probe | A healthy get that is older than the dead ones still waits 100 ms for each | [Fixed later](get-among-cut-off-hosts.md) |

## Two tests passed by their seed

The fixes changed the order of events, and two simulated tests failed. Both also failed on other seeds before the fixes, and each showed a defect. No limit or seed was changed.

**`overload_ends_prefixes_early_and_the_cluster_recovers`** allows a p99 of 333 ms. 14 of the 23 restores that still sent requests after 150 ms had waited 290 ms at a replica, and then got a second start timeout at the first node.
Such a block now returns only to an idle node.

| Seeds 1 to 6 | p99 in ms |
|---|---|
| 0.4.0 | 324, 343, 319, 313, 318, 315 |
| With the four fixes | 379, 318, 321, 320, 318, 315 |
| Also with one start timeout | 332, 328, 314, 317, 329, 314 |

The test has seed 1, so its margin is still 1 ms, and any change of the order of events can use that up. The rest of the tail waited for the client's window before its first get.

**`slow_paused_and_dead_readers_neither_idle_the_link_nor_delay_the_others`** failed on 3 of 20 seeds, before and after. A slow host's connections lag, so they exceed its window, and its queue never drains. After a while that queue
passed for the base latency, and the route no longer counted as saturated. Its backlog of 98 MB then counted as the link's, and the node refused all other hosts for 0.4 s on an idle link.
A path now stays saturated while its window is full: 0 of 20. The base latency of such a route is still too high.

**Not traced.** On seeds other than their own, three further tests of `tests/schedule` fail with and without these fixes: `a_tenant_with_many_connections_does_not_delay_a_light_one` (5 of 20 before, 6 after),
`overload_from_a_few_hosts_with_several_sockets_is_refused_and_reported` (7, 6) and `the_backlog_of_a_moderate_load_stays_out_of_the_kernel` (2, 2). `link_has_a_limit_from_late_gets_until_it_carries_much_more` fails on one seed after them.
