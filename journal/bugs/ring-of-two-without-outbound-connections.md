# In a ring of two, a node without outbound connections makes the other leave

Found by an independent tester (a model). A firewall dropped the new connections of one node to all but the store. Within 30 s the other node had left, and 174 of 400 blocks remained.
In a ring of three, all 400 did.

**Cause.** A node [leaves](../unreachable-addresses.md) if a peer reports its address and no peer's check arrives. With two nodes, the faulty one is the only peer.

**Attempts.** The bug is open. Both nodes see the same checks as with an inbound rule in front of the healthy node, which must then leave:
the test below injects the same fault as `unreachable_node_leaves_within_20_seconds_and_returns_only_when_it_is_reachable`.

| Option | Verdict |
|---|---|
| No node leaves a ring of two | A wrong `--advertise` again costs half of all hits for as long as the node runs. Not built. |
| A client's new connection counts as a check | Clients keep their connections, so the healthy node would still leave. A local `kvfence status` would keep an unreachable one in the ring. Not built. |

**Expected failure.** `healthy_node_of_two_stays_beside_a_node_without_outbound_connections`.
