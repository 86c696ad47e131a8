# The 33rd admin connection closes the oldest one

Found by an independent tester (a model) who read the code, and reproduced by a developer (a model). The manual gives each of 32 admin connections 5 s, and says
that further ones wait. A node closes the oldest one as soon as it is 10 ms old.

**Cause.** `TaskWindow` aborts its oldest task, [so that idle connections do not delay `/healthz`](connections.md#excess-and-idle-connections). The manual promises that too.

**Open.** A semaphore was the earlier design, and delayed `/healthz` by 10 s. Both promises can hold only if a connection without a request takes none of the 32 slots.

**Reverted attempt.** `TCP_DEFER_ACCEPT` does that, but keeps silent connections in the SYN queue. An independent tester (a model) filled that queue with `tcp_syncookies=0`,
and `/healthz` took 7.6 to 11.3 s instead of at most 0.62 s.

**Test.** `excess_admin_connection_does_not_close_the_oldest_one` is an expected failure.
