# A node that rejects all members' certificates reports ready

Found by an independent tester (a model). **Open.** With a mistyped `--tls-server-name` or a wrong authority file, a node was ready after 60 s, and the rolling restart lost all blocks.

**Cause.** Members and clients still reach the node, so its own failed handshakes do not count against it.

**No fix was built.** If they counted, a correct node would never be ready beside members whose certificates have all expired, and the rolling restart that repairs them would stop.
A check of the node's own certificate against its own settings could tell the two apart.

**Test.** `reachable_joiner_that_rejects_every_members_certificate_is_not_ready` is the expected failure.

## A related fix that was undone

If all nodes reject each other's certificates, an upgraded node [is not ready](bug-tls-mismatch-reports-ready.md). 84ce0e3 exempted a node that also rejects its own certificate.
That let a rolling restart to a misnamed certificate lose all 865 blocks, so the changelog has an upgrade step instead.
