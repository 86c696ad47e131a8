# The 33rd admin connection closes the oldest one

Found by an independent tester (a model) who read the code, and reproduced by a developer (a model). The manual gives each of 32 admin connections 5 s, and says
that further ones wait. A node closes the oldest one as soon as it is 10 ms old.

**Cause.** `TaskWindow` aborts its oldest task, [so that idle connections do not delay `/healthz`](connections.md#excess-and-idle-connections). The manual promises that too.

**Fix.** With `TCP_DEFER_ACCEPT`, a connection without data takes none of the 32 slots for at least 5 s.

**Test.** `excess_admin_connection_does_not_close_the_oldest_one`. The test of `/healthz` beside idle connections asserted that the oldest was closed. It now asserts that for connections with an incomplete request.

**Cost.** The kernel rounds the delay up to 7 s, so a silent connection is closed after 7 to 12 s.

**Still open.** Beyond 32 unfinished requests, the oldest is still closed. A semaphore was the earlier design, and delayed `/healthz` by 10 s, which can make a supervisor restart the node.
Expected failure: `excess_admin_request_does_not_close_the_oldest_incomplete_one`.
