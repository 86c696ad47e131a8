Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A node with other TLS settings was ready

Found by an independent tester (a model). In a rolling restart that turned TLS on or replaced the authority, the first node reported ready after 60 s without a block.
The restart went on, and 0 of 2,000 blocks remained.

**Cause.** Only a reply to a pull kept an [unreached joiner](unreachable-joiner.md) from becoming ready. There is none if handshakes fail in both directions.

**Fix.** A member that ends the handshake counts against the joiner while it is in the ring, unless the cause is its protocol version or its connection limit.
[One rule](one-way-tls-mismatch.md) now covers all failed connections.
The restart now stops at the first node, and all 2,000 blocks hit. Upgrades from a434820 and d1ccfc7 still finish.

**Test.** `joiner_whose_connections_fail_in_both_directions_is_ready_only_beside_another_protocol_version` and `other_tls_settings_are_a_security_mismatch_and_another_protocol_version_is_not`.

**Cost.** Turning TLS on or off takes a stop of all nodes. That loses the blocks, as the rolling restart did.
