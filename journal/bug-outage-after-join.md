# An outage of etcd directly after a join

Found by an independent tester (a model), as two bugs.

## The joiner dropped its blocks

etcd was paused within milliseconds of a join. When it resumed, the joiner dropped the blocks that it had confirmed, although etcd had not restarted.

**Cause.** A node opens its standby connections in the background after its first result. One counts only if it was open before a later successful transaction was sent.
The join was faster, so the node served without any until its next transaction, and could not rule out a restore.

**Fix.** The second transaction waits until a connection of each kind is open, for up to half of the request timeout. The rule for the proof is unchanged. On real processes, the joiner then kept its blocks.

**Cost.** A node joins later by the time of that connection setup, at most 0.5 s by default. If the setup takes longer, it joins without standby connections, as before.

**Test.** `pause_directly_after_the_second_transaction_keeps_the_history_id`.

## Clients have different rings

**Open.** With `--outage-limit`, the outage begins before the other members have read the join, which takes up to 1 s. Clients that get their ring from the joiner store on it, and the others get `not_found` for those blocks
until the outage ends: 89 of 300 chains on real processes.

**Cause.** Serving nodes learn rings only from the store. A fix must pass rings between nodes that serve on promises, which changes the membership protocol. It was not attempted.

**Test.** `join_directly_before_an_outage_of_the_store_causes_no_miss` is the expected failure.
