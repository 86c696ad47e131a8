# The 33rd admin connection closes the oldest one

Found by an independent tester (a model) who read the code, and reproduced by a developer (a model). The manual gives each of 32 admin connections 5 s, and says
that further ones wait. A node closes the oldest one as soon as it is 10 ms old.

**Cause.** `TaskWindow` aborts its oldest task, [so that idle connections do not delay `/healthz`](../connections.md#excess-and-idle-connections). The manual promises that too.

**Conflict.** A semaphore was the earlier design, and delayed `/healthz` by 10 s. Both promises can hold only if a connection without a request takes none of the 32 slots.

**Reverted attempt.** `TCP_DEFER_ACCEPT` does that, but keeps silent connections in the SYN queue. An independent tester (a model) filled that queue with `tcp_syncookies=0`,
and `/healthz` took 7.6 to 11.3 s instead of at most 0.62 s.

**Fix.** One limit bounded two resources: descriptors, and the memory of responses. Now 32 bounds only the running requests for `/metrics`, and further ones wait.
Connections get a 32nd of the descriptor limit, from 32 to 1,024, which the client connections' limit leaves free.

**What no design avoids.** Let a node have N descriptors for admin connections, N connections that have sent nothing for 1 s, and one more in its accept queue.
In one run, each of the N sends a request after 4 s. In the other, none does, and the queued one is a health probe with a timeout of 1 s. The node's inputs are equal until then,
because it cannot read a connection without a descriptor. So it closes a valid connection in the first run, or fails the probe in the second. It closes the oldest,
because a failed liveness probe restarts the node and loses its blocks. The manual lists that as a limit.

**Tests.** `excess_admin_connection_does_not_close_the_oldest_one`, with 128 connections, and `health_probe_does_not_wait_for_the_timeout_of_idle_admin_connections`.
