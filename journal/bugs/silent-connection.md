# A silent connection was never replaced

Found by an independent tester (a model). One of two flows to a healthy node was dropped without a reset, and most probed restores then timed out for 30 s.

**Cause.** A get left the connection's table at its call's deadline. The connection then looked idle, and its silence never reached the timeout of 2 s.

**Fix.** A node answers each request, also a cancelled one. Silence therefore counts until the last request has had a reply.

**Test.** `connection_that_drops_only_gets_of_ended_calls_is_replaced` in `tests/client/overload.rs`.

**Cost.** None on the wire.

## All connections to a node were dropped

An independent tester (a model) found that the client then avoided the node for 2 s, although a new connection worked.

**Cause.** The breaker's ping used a dropped connection until its timeout. A shorter timeout would send handshakes to overloaded nodes.

**Fix.** The connection fails if TCP is retransmitting and has had no acknowledgement for 400 ms after a ping. If the node has stalled, its other connections close too.
The kernel of a paused or overloaded node still acknowledges, so that node gets no further handshake. One behind a proxy that acknowledges and drops gets one [when a read needs it](limits-of-failover.md#a-proxy-that-acknowledges-and-drops).

**Tests.** `silently_dropped_connection_is_replaced_before_the_ping_timeout` and `silent_node_whose_kernel_acknowledges_the_ping_keeps_its_connection`.

**Cost.** A timer and a system call after a ping. Recovery from a short network outage can also take longer: after one of 0.8 s, an independent tester (a model)
measured the first hit at 1.67 s, against 0.83 to 1.52 s before the fix. Outages of 0.5 s and 2.5 s recovered sooner than before.
The likely cause, which was not confirmed, is that the new connection waits for the retransmission of its SYN.

## One of several connections was dropped

The control of an independent tester's (a model's) script failed once: 9 restores in a row missed, although the client had a working connection to the node.

**Cause.** If all reads of 200 ms happen to use the dropped connection, the node stalls. The breaker's ping then chose the connection that had been silent the longest, and waited for 2 s.

**Fix.** A connection that owes a reply at a stall gets no request until it makes progress, unless all of the node's connections do. An outstanding ping moves to another connection.
The silent one closes at its timeout, which is no further stall.

**Tests.** `one_dropped_connection_fails_one_lookup_and_is_closed`, with `paused_node_keeps_all_its_connections` as the control.

**Cost.** At most one more ping for each stall, and no handshake.
