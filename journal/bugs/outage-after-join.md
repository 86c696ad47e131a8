# An outage of etcd directly after a join

Found by an independent tester (a model), as three bugs.

## The joiner dropped its blocks

etcd was paused within milliseconds of a join. When it resumed, the joiner dropped the blocks that it had confirmed, although etcd had not restarted.

**Cause.** A node opens its standby connections in the background after its first result. One counts only if it was open before a later successful transaction was sent.
The join was faster, so the node served without any until its next transaction, and could not rule out a restore.

**Fix.** The second transaction waits until a connection of each kind is open, for up to half of the request timeout. The rule for the proof is unchanged. On real processes, the joiner then kept its blocks.

**Cost.** A node joins later by the time of that connection setup, at most 0.5 s by default.

**Test.** `pause_directly_after_the_second_transaction_keeps_the_history_id`.

**Still open.** If the setup takes longer, the node joins without standby connections and has the bug. With TLS, authentication and a round-trip time of 160 ms, 2 of 2 joiners dropped their blocks.
A wait without a timeout would keep a node out of the ring whenever its standby connections fail. `outage_directly_after_a_join_with_slow_standby_connections_keeps_the_history_id` is the expected failure.

## A node that rejoined dropped its blocks

A node was partitioned from etcd and removed, and a restart of etcd closed its standby connections. etcd was paused directly after the node had joined again.
In 3 of 3 rounds, the node dropped about 20 of 40 confirmed blocks.

**Cause.** The fix above waited only once per process.

**Rejected fix.** Waiting again after each failed proof would also delay a heartbeat of a node whose lease is still running.

**Fix.** Each join waits for the kinds of standby connection of which none is open. The client recognizes a join by its condition that a member key is absent.

**Cost.** Such a join is later by the time of the connection setup, at most 0.5 s by default. Heartbeats never wait.

**Tests.** `outage_directly_after_a_rejoin_keeps_the_history_id` and `heartbeat_after_a_restart_does_not_wait_for_standby_connections`.

## Clients have different rings

**Open.** With `--outage-limit`, the outage begins before the other members have read the join, which takes up to 1 s. Clients that get their ring from the joiner store on it, and the others get `not_found` for those blocks
until the outage ends: 89 of 300 chains on real processes.

**Cause.** Serving nodes learn rings only from the store. A fix must pass rings between nodes that serve on promises, which changes the membership protocol. It was not attempted.

**Test.** `join_directly_before_an_outage_of_the_store_causes_no_miss` is the expected failure.

## A rejoin does not wait if the old standby connections are silent

**Open.** Found by an independent tester (a model). A node was partitioned and removed, etcd restarted, and the node's old connections got no reset. etcd was paused for 5 s directly after the rejoin.
In 2 of 2 rounds, the node dropped about half of 40 confirmed blocks. It dropped none if the pause began 4 s later.

**Cause.** `collect_connections` skips the wait if a connection is open, which a silent one is. Also, `record_result` opens no replacement while a proof is pending, so waiting alone would not fix it. No fix was attempted.

**Test.** `outage_directly_after_a_rejoin_with_silent_standby_connections_keeps_the_history_id` is the expected failure.
