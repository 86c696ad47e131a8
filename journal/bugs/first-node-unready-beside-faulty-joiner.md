Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A healthy first node was not ready beside a faulty joiner

Found by an independent tester (a model). A node that served a client answered `/readyz` with 503 once a node joined that could not connect to it.

**Cause.** The first node [asks a later member to reach it](unreachable-joiner.md). It took a reply without a connection as lasting evidence against its own address.

**Fix.** The reply of a later member counts only while that member is in the ring, and only until a client has sent a read or a write.

**Test.** `first_node_that_a_client_has_reached_stays_ready_beside_a_joiner_that_cannot_connect` and `first_node_is_ready_again_once_a_joiner_that_cannot_connect_has_left`.

**Cost.** A first node that a client reaches and no member does is ready until the members report it
(`first_node_that_only_a_client_reaches_is_not_ready_beside_several_members`, an expected failure). One that no client has used cannot tell which side is at fault,
and is not ready while such a joiner is its only peer.
