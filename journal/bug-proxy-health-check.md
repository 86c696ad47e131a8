# A proxy that checks `/health` closes the standby connections

Found by an independent tester (a model). **Open.** Behind HAProxy with `option httpchk` and an idle timeout of 50 s, 65 s without a quorum lost all 2,000 blocks.

**Cause.** Without a quorum the proxy closes every new connection. No member answers on one, so the node sends no keepalive.

**Failed fix.** 6fce5d0 also sent a keepalive if the address accepted a connection and closed it. That kept the blocks, but a proxy does the same in a
partition between it and etcd, and the keepalive then breaks the proxy's own connection. A second tester measured these partitions, and the fix was undone.

| Partition | Without the fix | With it |
|---|---|---|
| 45 s of drops, `tcp-ut 20s` | 800 of 800 blocks | 0 |
| 14 s of TCP resets | 800 | 0 |
| 70 s of drops | Ready after 3 s | After 53 s |
| 38 s of drops, idle timeout of 50 s | 0 | 800 |

**Test.** `standby_connection_is_not_idle_while_a_proxy_closes_new_connections` is the expected failure.
