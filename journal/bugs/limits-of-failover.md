# Faults that the client misjudges

Found in earlier measurements, and by independent testers (models). **Open.** [Handshakes of several round trips](handshake-as-silence.md), [dropped segments](silent-connection.md),
[slow links that another client has met](../link-statements.md) and [stalls behind a queue on the client's link](../chain-order.md#what-stays) are fixed.
The expected failures run on a virtual clock, and each first checks its control.

| Trigger | Result | Control | Cause | Test |
|---|---|---|---|---|
| A node pauses for 300 ms | 0 of 128 blocks, with a timeout of 1 s | 150 ms: 128 | A stall withdraws the requests, and the substitute has no copy | `restore_with_a_timeout_of_one_second_outlasts_a_pause_of_300_ms` |
| One round trip of a handshake takes 300 ms | `node_stalled` | 150 ms: a hit | It looks like a paused node | `handshake_of_300_ms_is_no_stall_of_the_node` |
| A proxy acknowledges and drops the data of all idle connections, and new ones work | `node_stalled` 1 s later | 3 s later: a hit | The breaker's ping uses a dropped connection until its timeout of 2 s | `client_uses_a_node_one_second_after_its_connections_were_silently_dropped` |

In each row, the client sees the same as in a fault that needs the opposite reaction:

- A pause of 300 ms looks like one of 20 s until it ends. For the latter, `lost_node_is_failed_over` requires every restore to end within 300 ms. No client passes both tests.
- A proxy that acknowledges looks like an overloaded node, which must get no further handshakes.
- Stalls of many nodes while all replies are late are the signs of [an overload](overload-collapse.md). So are stalls of four of seven nodes (`pause_of_four_of_seven_nodes_is_no_overload`), whose stores would overload the other three.

## No client can wait out a delay of 300 ms

The manual states that a read gives up on a node after 200 ms of silence, and `lost_node_is_failed_over` checks that every restore which meets a lost node ends within 300 ms. Take a restore that starts at time 0 and needs a block whose only copy is on node N.

- In run A, N is paused from 0 to 300 ms. For the handshake's row, N's first reply on a new connection takes 300 ms instead.
- In run B, N is paused from 0 to 20 s. Its kernel accepts the connection, as in A.

Until 300 ms, N sends nothing in either run, so every other process receives the same messages and acts the same. In B the restore must have ended by then, without the block. So it has in A.
No ping, peer or second connection helps, because each would have to hear from N.

Calls with longer timeouts [now wait](../stall-wait.md). For one of 1 s, only the promise could change: a call with time left and no other copy could wait until its deadline. A short pause would then cost no recomputation, but a long one would hold each client's
first call for its whole timeout before the same recomputation. `stall_timeout` already makes that choice, and setting it to the calls' timeout gives the other one.
[The independent check](../link-check.md#the-proof-on-delays-of-300-ms) found no design that keeps both, and notes that the proof does not cover delays from 200 to 300 ms.

The proxy's row has no such proof, because a new connection tells the two cases apart. It would cost an overloaded node a handshake for each client, which
`paused_node_keeps_all_its_connections` and `silent_node_whose_kernel_acknowledges_the_ping_keeps_its_connection` forbid.

The slow recovery after many restarts with full CPUs has no test. The simulation charges no CPU time, and on real processes the result depends on the machine and its other load.
