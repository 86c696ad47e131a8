# Concurrent purges failed behind heartbeats

Found by an independent tester (a model). With 250 ms for each transaction, 5 to 8 of 32 purges failed after 60 s.

**Cause.** Each purge changes the ring version, which shortens the time between heartbeats to 31 ms. A heartbeat was then always due, and it took
precedence over purges, removals and address reports.

**Fix.** After a heartbeat that renewed the lease, other work goes first. One transaction records all waiting purges that the log has room for.

**Tests.** `concurrent_purges_succeed_with_a_slow_store` and `heartbeats_that_are_always_due_delay_no_removal` in `kvfence-core`.

**Cost.** A due heartbeat can wait for one other transaction, as it could before if that was already in flight.
