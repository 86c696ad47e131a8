# Faults that the client misjudges

Found in earlier measurements, and by independent testers (models). **Open**; no fix was tried, because each changes the balance that [ended the overload collapse](bug-overload-collapse.md).
The expected failures run on a virtual clock, and each first checks its control.

| Trigger | Result | Control | Cause | Test |
|---|---|---|---|---|
| A node pauses for 300 ms | 0 of 128 blocks, with a timeout of 1 s | 150 ms: 128 | A stall withdraws the requests, and the substitute has no copy | `restore_with_a_timeout_of_one_second_outlasts_a_pause_of_300_ms` |
| A handshake takes 300 ms | `node_stalled` | 150 ms: a hit | A connection's setup counts as silence | `handshake_of_300_ms_is_no_stall_of_the_node` |
| Established connections are dropped, and new ones work | `node_stalled` 1 s later | 3 s later: a hit | The breaker's ping uses a dropped connection until its timeout of 2 s | `client_uses_a_node_one_second_after_its_connections_were_silently_dropped` |
| Two stalls, and a queue of 130 ms on the client's link | Fewer than 128 blocks 3 s later | Either alone: 128 | [It counts as an overload](bug-slow-client-link-as-overload.md) | `long_restore_behind_a_queue_on_the_client_link_is_complete_after_two_stalls` |
| A node's link has been slow for 10 s | An idle client's restore takes 315 ms | A busy client's: 2 ms | A breaker knows only its own client's requests | `first_restore_of_a_client_avoids_a_slow_link_that_another_client_has_detected` |

The slow recovery after many restarts with full CPUs has no test. The simulation charges no CPU time, and on real processes the result depends on the machine and its other load.
