# A handshake of several round trips counted as one silence

- **Found by** an independent tester (a model).
- **Symptom.** With a round trip of 120 ms, a call that had to open a connection ended as `node_stalled`, although the node answered every message at once.
- **Cause.** TCP, TLS and the token take up to four round trips, and only the end of the last one counted as progress.
- **Fix.** Each of them counts, but only for its own connection, because the kernel of a paused node also accepts connections.
- **Tests.** `round_trip_of_an_unfinished_handshake_counts_as_progress` and `accepted_connections_do_not_delay_the_stall_of_a_paused_node`.
- **Cost.** A first connection detects a paused node one tick later. One round trip of over 200 ms is [still a stall](limits-of-failover.md).
