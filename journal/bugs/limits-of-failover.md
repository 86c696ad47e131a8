# Faults that the client misjudges

Found in earlier measurements, and by independent testers (models). **Open.** [Handshakes of several round trips](handshake-as-silence.md), [dropped segments](silent-connection.md)
and stalls of a few nodes behind a queue are fixed.
The expected failures run on a virtual clock, and each first checks its control.

| Trigger | Result | Control | Cause | Test |
|---|---|---|---|---|
| A node pauses for 300 ms | 0 of 128 blocks, with a timeout of 1 s | 150 ms: 128 | A stall withdraws the requests, and the substitute has no copy | `restore_with_a_timeout_of_one_second_outlasts_a_pause_of_300_ms` |
| One round trip of a handshake takes 300 ms | `node_stalled` | 150 ms: a hit | It looks like a paused node | `handshake_of_300_ms_is_no_stall_of_the_node` |
| A proxy acknowledges and drops the data of all idle connections, and new ones work | `node_stalled` 1 s later | 3 s later: a hit | The breaker's ping uses a dropped connection until its timeout of 2 s | `client_uses_a_node_one_second_after_its_connections_were_silently_dropped` |
| Stalls of five of eight nodes, and a queue of 130 ms on the client's link | Fewer than 128 blocks 3 s later | Either alone: 128 | [It counts as an overload](slow-client-link-as-overload.md) | `long_restore_behind_a_queue_on_the_client_link_is_complete_after_stalls_of_five_nodes` |
| A node's link has been slow for 10 s | An idle client's restore takes 315 ms | A busy client's: 2 ms | A breaker knows only its own client's requests | `first_restore_of_a_client_avoids_a_slow_link_that_another_client_has_detected` |

In each of the first four rows, the client sees the same as in a fault that needs the opposite reaction:

- A pause of 300 ms looks like one of 20 s until it ends. For the latter, `lost_node_is_failed_over` requires every restore to end within 300 ms, as the manual states. No client passes both tests.
- A proxy that acknowledges looks like an overloaded node, which must get no further handshakes.
- Stalls of many nodes while all replies are late are the signs of [an overload](overload-collapse.md). So are stalls of four of seven nodes (`pause_of_four_of_seven_nodes_is_no_overload`), whose stores would overload the other three.

The slow recovery after many restarts with full CPUs has no test. The simulation charges no CPU time, and on real processes the result depends on the machine and its other load.
