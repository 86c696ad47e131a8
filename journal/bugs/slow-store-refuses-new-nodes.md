# A new process never connected to a slow store

**Found by** an independent tester (a model). Members kept their leases while each reply of the store took 2.3 s, but a restarted node was not ready after 70 s.

**Cause.** Each connection attempt had 1 s, or 1.25 s on etcd.

**Fix.** After a failed transaction, a new attempt starts every 1 s (1.25 s on etcd), and each has 5 s (3.75 s). The first to end decides. So a slow store is reached, and no attempt waits for TCP's backoff after a partition.

| Earlier version | Failure |
|---|---|
| One attempt of 3 s on a coordinator | Its handshake takes two round trips, so replies of 1.7 s were too slow |
| One long attempt, only until the process has had a result | A running node could not replace its connection, and a new one connected about 1 s later after a partition |

**Cost.** A node has up to 5 open attempts to a silent coordinator, or 3 for each member of etcd, instead of one. Their rate is the same.

**Tests.** `new_client_connects_to_a_store_with_slow_replies`, `running_client_reconnects_to_a_store_with_slow_replies` and `slow_attempt_continues_and_delays_no_later_one`.
