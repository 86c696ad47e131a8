# Nodes selected an etcd learner

Found by an independent tester (a model). During a member replacement behind a TCP proxy, nodes selected the learner up to 54 times in a row, lost their leases, and dropped 568 to 808 of 2,000 blocks.

**Cause.** The first member to end a linearizable read was selected, whatever its result. A learner refuses that read at once, whereas a voting member needs a Raft round.

**Fix.** A member that fails the read is not selected.

**Test.** `learner_is_not_selected`.

**Cost.** A selection during a change of the leader can fail, and is then repeated.

## A proxy that balances by least connections

Another independent tester (a model) added a learner behind HAProxy with `balance leastconn`, and restarted the followers. Only 122 and 56 of 300 blocks remained.
With a voting member instead of the learner, or with `roundrobin`, none was lost.

**Cause.** A selection closed the connections that the learner refused. The learner therefore kept the fewest, and the proxy sent it every attempt.

**Fix.** If an address may be a proxy, a node holds a connection that a learner refused for three request timeouts, and opens another at once.
With HAProxy 2.6 and six nodes, each voting member was killed in turn. 198 of 300 blocks remained before the fix, and none with 30 more connections through the proxy.
With the fix all remained and no lease ended, also with 12 nodes and 400 more connections.

**Test.** `voting_member_is_selected_behind_a_least_connections_proxy_with_a_learner`.

**Cost.** Up to 256 more connections for each node, for 3 s each. A node whose only address is a learner opens that many every 3 s.
The limit is too low if each voting member has more connections through the proxy than the selecting nodes can hold together.
