# A node dropped its blocks when its heartbeats became slow

**Found by** an independent tester (a model): one node's replies from etcd began to take 1.7 s while new connections were fast, as with a slow disk. The project's own release check had found that a steady delay of 2 s ends an epoch.

**Causes.**

- The client abandoned the first slow heartbeat after 1 s, because a new connection worked. It had committed, so the next one failed its condition, and the third was acknowledged after the lease.
- A vote or report between two heartbeats put three replies into one lease of 5.5 s, which allows 1.8 s for each.

**Fix.**

- A new connection to etcd replaces the old one only once it has committed an empty transaction with the same reads. If commits are slow, the heartbeat's own reply arrives first.
- A member skips its other writes unless its lease outlasts two more replies. While promises extend the lease it makes them, because the store is then slow for all, and somebody has to.

A lease now survives replies of 2.7 s. `node_keeps_its_epoch_behind_a_queue_of_three_seconds` remains an expected failure.

**Rejected by calculation.** Renewing the lease from a heartbeat that a failed one finds in the store reaches 2.15 s, and changes a safety rule. Always waiting 2.5 s leaves one retry in an election instead of three.

Promises to a node whose heartbeats keep arriving would pass that test, but not help on a slow link: they wait in the same queue. The node would also have a gap in each round, so as the oldest member it would never complete a purge.
What is left is a second heartbeat in flight, which needs another rule than "each is conditional on the one before". It was not attempted.

**Cost.** A lost transaction is repeated one round trip later, and each overdue one adds an empty Raft entry. If a transaction is lost while all commits take over 1 s, the client waits 4.5 s instead of 2.5 s.
A node that alone has replies of over 1.8 s casts no votes and records no purge until that ends.

**Tests.** `first_slow_commit_of_etcd_keeps_its_reply` and `node_with_a_write_to_make_keeps_its_epoch_behind_a_queue_of_2700_ms`.
