# A lost node stayed in the ring while its removers restarted

Found by an independent tester (a model). With `--outage-limit`, one node was paused while one of 2, or two of 4, restarted as planned. It was still
in the ring 40 s later, and purges failed.

**Cause.** A record names its removers by incarnation. Those that had left could not vote, and their successors were no removers.

**Fix.** A leaving node gives no more promises, waits until its last one has ended, and writes `departed/INCARNATION` when it deletes its key. That
counts as a vote. A remover that is only absent from the ring does not count: it may have been removed without knowing it, and still give promises.

A promise lasts for the member timeout of the node that asks. If that was longer than the leaving node's own, the process exited or was removed before it
could write the key. It now waits for its promises, and writes the key even after its removal.

**Tests.** `membership/tests/departures.rs`, `lost_node_is_removed_although_its_removers_restart` and `leaving_remover_extends_no_lease_beyond_its_departure` in the simulation, and
`fencing_holds_while_removers_leave` in the model, which has a counterexample for each of the two conditions.
`leave_outlasts_a_promise_that_is_longer_than_the_lease_and_writes_the_departure` in `kvfence-membership` covers the deadline of the leave.

**Cost.** A new key, which earlier releases neither read nor write. A node that stops during an outage no longer promises in its last 6 s,
and its stop can take the longest member timeout of its peers.
