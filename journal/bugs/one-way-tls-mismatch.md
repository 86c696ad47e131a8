Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A node that could not connect to the members reported ready

Found by an independent tester (a model). With a mistyped `--tls-server-name` or a wrong authority file, a node was ready after 60 s, and the rolling restart lost all 865 blocks.
A developer (a model) showed the same for a node without outbound connections, and for one that had dropped the old authority too early.

**Cause.** Members and clients still reach such a node, and its own failed connections did not count against it.

**Fix.** The limit of 60 s applies only if the node's last pull got an answer from at least half of the members that it asked. A refusal counts as an answer
if no setting of the node can cause it: another protocol version, the connection limit, or the member's expired certificate.

| Case | Its pulls work | Members reach it | Ready before | Ready now |
|---|---|---|---|---|
| Correct settings, also beside b38aafd or in a step of an authority rotation | Yes | Yes | With its blocks | The same |
| Its certificate is misnamed, expired or untrusted | Yes | No | No | No |
| Its `tls_server_name` or authority file is wrong | No | Yes | After 60 s | No |
| It has a certificate of the new authority, and has dropped the old one | No | Yes | After 60 s | No |
| It has no outbound connections | No | Yes | After 60 s | No |
| A firewall blocks both directions, and it stays in the ring | No | No | After 60 s | No |
| TLS on one side only, or both sides reject the other's certificate | No | No | No | No |
| Most members' certificates are misnamed or untrusted | No | Yes | After 60 s | No |
| The members' certificates have expired | No | Yes | After 60 s | The same |
| Its own has expired too | No | No | No | No |
| The members have another protocol version | No | No | After 60 s | The same |
| At most half of the members fail, for any cause | Partly | Yes | After 60 s | The same |

**Rejected.** A check of the node's own certificate against its own settings passes in the fourth row. 84ce0e3 exempted a node that also rejects its own certificate,
so that a cluster whose nodes all reject each other could be upgraded. A rolling restart to a misnamed certificate then lost all blocks. Such an upgrade is right to stop:
no drain can move a block, and the node cannot tell that cluster from a healthy one that it has joined with wrong settings.

**Two nodes.** If one of two nodes has no outbound connections, no node reaches the other, which therefore [leaves the ring](../unreachable-addresses.md) and drops its blocks.
Both nodes see the same packets as with a firewall in front of that other node, so no rule between nodes can separate the two faults.
See [ring-of-two-without-outbound-connections.md](ring-of-two-without-outbound-connections.md).

**Test.** `reachable_joiner_that_rejects_every_members_certificate_is_not_ready`, `reachable_joiner_without_outbound_connections_is_not_ready`,
`fill_times_out_only_if_half_of_the_members_answer_or_have_expired_certificates` and
`joiner_whose_connections_fail_in_both_directions_is_ready_only_beside_another_protocol_version`.

**Cost.** A rolling restart also stops at a correct node if most members have misnamed certificates, or if a network policy blocks all traffic between nodes.
It continues once the files or the policy are corrected. The node serves meanwhile.
With `--outage-limit`, a joiner is also not ready while lost members that stay in the ring are most of those that it asks.
