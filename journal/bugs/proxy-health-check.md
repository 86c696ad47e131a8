# A proxy that checks `/health` closed the standby connections

Found by an independent tester (a model). Behind HAProxy with `option httpchk` and an idle timeout of 50 s, 65 s without a quorum lost all 2,000 blocks.

**Cause.** Without a quorum the proxy closes every new connection. No member answered on one, so the node sent no keepalive.

**Failed fix.** 6fce5d0 also sent a keepalive if the address accepted a connection and closed it. But a proxy does the same in a
partition between it and etcd, and the keepalive then breaks the proxy's own connection. A second tester measured these partitions, and the fix was undone.

**Fix.** A node cannot tell the two cases apart, so it keeps a connection for each. One gets keepalives only while a member answers, as before. The other gets them
while the address accepts or refuses a TCP connection. Either proves that etcd was not restored.

| Fault behind HAProxy | Before | Failed fix | Now |
|---|---|---|---|
| 65 s without a quorum | 0 of 800 blocks | All blocks | 800 |
| 45 s of drops, `tcp-ut 20s` | 800 | 0 | 800 |
| 14 s of TCP resets | 800 | 0 | 800 |
| 70 s of drops | Ready after 3 s | After 53 s | After 3 s |
| 38 s of drops, idle timeout of 50 s | 0 | 800 | 800 |

**Tests.** `standby_connection_is_not_idle_while_a_proxy_closes_new_connections`, and for the failed fix
`partition_behind_a_proxy_that_resets_connections_with_requests_keeps_the_epoch`.

**Cost.** A node has 7 connections to three etcd members instead of 4, and lists the members twice as often.
