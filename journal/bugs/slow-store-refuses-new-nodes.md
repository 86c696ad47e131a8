# A new process never connected to a slow store

**Found by** an independent tester (a model). Members kept their leases while each reply of the store took 2.3 s, but a restarted node was not ready after 70 s.

**Cause.** Each connection attempt had 1 s, or 1.25 s on etcd.

**Fix.** After a failure, and until the process has had a result, an attempt has 5 s on a coordinator and 3.75 s on etcd. A first version gave a coordinator 3 s, which failed with replies of 1.7 s: its handshake took two round trips.

**What remains.** A process that has had a result keeps the short timeout, so it cannot replace a connection while the store is that slow (`running_client_reconnects_to_a_store_with_slow_replies`).
A longer attempt would wait for TCP's backoff after each partition.

**Cost.** A node that starts during a partition from the store can connect about 1 s later, by calculation.

**Test.** `new_client_connects_to_a_store_with_slow_replies`.
