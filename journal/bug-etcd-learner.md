# Nodes selected an etcd learner

Found by an independent tester (a model). During a member replacement behind a TCP proxy, nodes selected the learner up to 54 times in a row, lost their leases, and dropped 568 to 808 of 2,000 blocks.

**Cause.** The first member to end a linearizable read was selected, whatever its result. A learner refuses that read at once, whereas a voting member needs a Raft round.

**Fix.** A member that fails the read is not selected.

**Test.** `learner_is_not_selected`.

**Cost.** A selection during a change of the leader can fail, and is then repeated.

## Open

Another independent tester (a model) added a learner behind HAProxy with `balance leastconn`, and restarted the followers. Only 122 and 56 of 300 blocks remained, and 117 without the fix.
With a voting member instead of the learner, or with `roundrobin`, none was lost.

**Cause.** A selection opens at most one connection for each member, and closes those that the learner refuses. The learner therefore keeps the fewest connections, and the proxy sends it every attempt.
A mock proxy shows this; HAProxy's routing was not traced. No fix was attempted. One would have to keep refused connections open, in a number that depends on the proxy's other clients.

**Expected failure.** `voting_member_is_selected_behind_a_least_connections_proxy_with_a_learner`.
