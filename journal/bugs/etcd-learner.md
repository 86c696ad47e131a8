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

A third independent tester (a model) restarted all voting members behind HAProxy with `roundrobin`, a learner and six nodes. The proxy peaked at 2,753 descriptors, against 99 without the fix.
With `maxconn` 256 or 1,000 it was saturated. No lease ended and no block was lost.
A node reserves 128 descriptors for membership, the admin address and files, and that number does not include the 256 held connections. A node near its descriptor limit can therefore exceed it.
With a hard limit of 256, nodes logged "Too many open files", and recovered.

## Open: standby connections behind such a proxy

The third tester stopped two of three voting members for 6 s, three times, behind HAProxy with `leastconn` and a learner. The surviving member had restarted 30 s earlier.
All of 4 runs lost 76 to 192 of 600 blocks in a round, and none of 4 without the learner. With 9 s instead of 30 s, 1 of 2 runs without the learner lost blocks too.

**Cause.** The search for standby connections closes each connection to a learner, or to a member that already has one. That member keeps the fewest connections, so the proxy selects it again,
and the node gets no standby connection to the restarted member. A mock proxy shows this; HAProxy's routing was not traced.

**Failed attempt.** The search held its connections to a learner, as a selection does. 2 of 12 runs still lost blocks, against 3 of 6 without the change, so it was not kept.
A fix probably has to hold the surplus connections to voting members too.

**Expected failure.** `standby_search_reaches_every_member_behind_a_least_connections_proxy`.
