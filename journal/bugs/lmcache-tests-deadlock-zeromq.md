# One LMCache test could make all later ones time out

Found by a developer (a model), with a random delay of up to 8 ms after a thread wakes another. After `test_pages_are_freed_after_a_closed_connection`, no engine of the process reached its server.

**Cause.** LMCache 0.5.7's `MessageQueueClient.close` closes the socket that reads its monitor's events, without stopping the monitor. If the connection ends before ZeroMQ has destroyed the monitored socket,
the I/O thread blocks forever in the send of that event. All engines of a process share that thread. The test closes its proxy right after its engine, and others stop their server.

**Fix.** The tests stop the monitor before LMCache closes a client. With the delays, closing a client and then its proxy blocked the thread in 8 of 15 tries before, and in none of 150 afterwards. No assertion has changed.

The connector is unchanged, because an engine closes these clients only when it shuts down.
