# Faults that the client misjudges

Found in earlier measurements, and by independent testers (models). **Partly open.** [Handshakes of several round trips](handshake-as-silence.md), [dropped segments](silent-connection.md),
[slow links that another client has met](../link-statements.md), [stalls behind a queue on the client's link](../chain-order.md#what-stays), [pauses of that link](own-link-pause-stalls-nodes.md) and
[pauses where delays are common](../stall-timeout.md) are fixed. The expected failures run on a virtual clock, and each first checks its control.

| Trigger | Result | Control | Cause | Test |
|---|---|---|---|---|
| After 30 s of punctual replies, a node or a handshake with it pauses for 300 ms, while other nodes answer | 0 of 128 blocks, with a timeout of 1 s | 150 ms: 128 | It looks like a pause of 20 s | `restore_with_a_timeout_of_one_second_outlasts_a_pause_of_300_ms` |
| A node's link falls to 250 kB/s | Restores take up to their timeout until the node has stated its limit | A pause: under 300 ms | It looks like a link that will recover | `link_of_250_kilobytes_per_second_stalls_restores_no_longer_than_a_paused_node` |
| In a ring of over 64, a node is 100 ms late for a client that rarely uses it | It is avoided after ten calls or ten retry delays | 8 nodes: after 1 s | [Pings without demand](../scale-0.4.0.md) would grow with the clients | `late_node_is_avoided_as_soon_in_a_ring_of_72_as_in_one_of_8` |

## The trade-off at a pause of 300 ms

This is a trade-off between two tests, and no proof that a fix is impossible: the limit of 300 ms is a test's, and a client that has seen delays already waits 800 ms.

The manual states that a read gives up on a node after 200 ms of silence, and `lost_node_is_failed_over` checks that every restore which meets a lost node ends within 300 ms. Take a restore that starts at time 0 and needs a block whose only copy is on node N.

- In run A, N is paused from 0 to 300 ms.
- In run B, N is paused from 0 to 20 s. Its kernel accepts the connection, as in A.

Until 300 ms, N sends nothing in either run, so every other process receives the same messages and acts the same. In B the restore must have ended by then, without the block. So it has in A.
No ping, peer or second connection helps, because each would have to hear from N.
That does not hold if only one handshake is late, as an independent review (a model) noted: N then answers a second connection. Opening one was not built, because an overloaded node would get twice the handshakes.

Calls with longer timeouts [now wait](../stall-wait.md). For one of 1 s, only the promise could change: a call with time left and no other copy could wait until its deadline. A short pause would then cost no recomputation, but a long one would hold each client's
first call for its whole timeout before the same recomputation. `stall_timeout` already makes that choice, and setting it to the calls' timeout gives the other one.
[The independent check](../link-check.md#the-proof-on-delays-of-300-ms) found no design that keeps both, and notes that the proof does not cover delays from 200 to 300 ms.

The node's kernel does not tell the runs apart either: it acknowledges in both if the process is stopped, and in neither if the machine is. The client's history does, which [the stall timeout now uses](../stall-timeout.md), but both runs can follow the same quiet time.
With a stall timeout of 400 ms, the simulated pause of 300 ms cuts no restore instead of 3 of 517, and saves at most 2 s of time until ready in all. The pause of 20 s then costs 18 to 19 s more.

## The trade-off at a link of 250 kB/s

Take a restore with a timeout of 1 s whose blocks are on node N. N's link falls to 250 kB/s at time 0. In run A it recovers at 300 ms, and in run B it stays so. Until 300 ms every process sees the same in both.
Plain TCP completes A at about 310 ms, and so does the client (`restore_outlasts_300_ms_at_250_kilobytes_per_second`). The expected failure requires the restore to end by 300 ms in B, and then it ends incomplete in A too.
An independent review (a model) found that this is no proof that a fix is impossible. No promise says that the client completes whatever TCP would, and treating such a link as silent would make the same trade as for a pause.
Nor does it cover the restores that start later than 300 ms, before the node has stated its limit. No fix was built.

## A proxy that acknowledges and drops

**Fixed.** The breaker's ping used the dropped connection for 2 s, and for 23 s in a ring of 480. A new connection tells such a proxy from a paused node, but must not cost an overloaded node a handshake for each client.

So only a read that needs the node replaces the connection, once in a stall and after the ping has been unanswered for 400 ms. It waits 40 ms and five round trips for the answer. Handshakes thus cannot outnumber calls, and there are none in an overload.
The tests are `client_uses_a_node_one_second_after_its_connections_were_silently_dropped` and `read_that_needs_a_silent_member_replaces_its_connection_once`.

**Cost.** A node that pauses for 0.6 to 2.2 s now gets a handshake from each client that needs it in that time, and one read of each waits 40 ms in vain. This was not run with thousands of clients.

The slow recovery after many restarts with full CPUs has no test. The simulation charges no CPU time, and on real processes the result depends on the machine and its other load.
