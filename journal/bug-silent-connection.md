# A silent connection was never replaced

Found by an independent tester (a model). One of two flows to a healthy node was dropped without a reset, and most probed restores then timed out for 30 s.

**Cause.** A get left the connection's table at its call's deadline. The connection then looked idle, and its silence never reached the timeout of 2 s.

**Fix.** A node answers each request, also a cancelled one. Silence therefore counts until the last request has had a reply.

**Test.** `connection_that_drops_only_gets_of_ended_calls_is_replaced` in `tests/client/overload.rs`.

**Cost.** None on the wire.
