# Three gaps in the standby connections to etcd

Found by an independent tester (a model), who tried to break the fix of [etcd-timeout-as-restore.md](etcd-timeout-as-restore.md).

| How it showed | Cause | Fix | Test in `continuity.rs` |
|---|---|---|---|
| etcd grew from 1 to 3 members behind a proxy. When two failed, all nodes dropped their blocks. | Only a new connection asked for the member count | The periodic check asks too | `periodic_check_finds_an_added_member` |
| A proxy with an idle timeout of 35 s, and no quorum for 45 s: all nodes dropped their blocks. | Standby connections were idle during an outage | A probe every 10 s, if a member answers on a new connection to the same address | `standby_connection_is_not_idle_during_a_loss_of_quorum` |
| etcd's host was lost, and its replacement stalled every 10 s. No node served after 95 s. | Each reconnection restarted the wait for a proof | The wait adds up over reconnections | `repeated_stalls_do_not_extend_the_wait_for_silent_standby_connections` |

An unconditional probe would be simpler. After a partition, though, its connection would be in retransmission backoff for up to two minutes, and the
proof would time out. So a proxy can still close the connections if no member answers at all for its idle timeout.

**Cost.** The check runs every 20 s instead of 30 s, and has one more request. In an outage, a node opens 4 more connections for each member every 10 s.
