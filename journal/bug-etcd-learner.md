# Nodes selected an etcd learner

Found by an independent tester (a model). During a member replacement behind a TCP proxy, nodes selected the learner up to 54 times in a row, lost their leases, and dropped 568 to 808 of 2,000 blocks.

**Cause.** The first member to end a linearizable read was selected, whatever its result. A learner refuses that read at once, whereas a voting member needs a Raft round.

**Fix.** A member that fails the read is not selected.

**Test.** `learner_is_not_selected`.

**Cost.** A selection during a change of the leader can fail, and is then repeated.
