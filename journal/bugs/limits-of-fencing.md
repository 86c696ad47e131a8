# Hits after a removal or a purge, outside the assumptions of fencing

These cases came from an independent check and from reading the code. Each was a stated assumption. Some parts are fixed. For the others, this entry
argues that a fix would break another promise. Their expected failures are in `kvfence-simulation/tests/fencing_limits.rs`.

## Fixed

| Case | Fix | Test | Cost |
|---|---|---|---|
| etcd's `grpc-proxy` hides a restore | Nodes refuse it. It lacks the health service that a member has (checked with etcd 3.4.23). | `grpc_proxy_is_refused` | One more call for each connection |
| A second etcd vouches for the first | [second-etcd-as-proof.md](second-etcd-as-proof.md) | | |
| `--member-timeout` is raised during a restore, and an open write escapes a purge that the restore lost | With an empty log, a new epoch assumes a purge 275 ms earlier, after the shortest member timeout instead of its own | `a_new_epoch_reports_the_latest_time_at_which_a_purge_can_have_begun_without_it` | A cluster that has never purged now also refuses, on a new node, writes that began before it joined, and long ones that began just after |

## `--outage-limit`, and a wipe that only new nodes see

Put the old nodes and their clients on one side of a partition, and new nodes with an empty store on the other. The old side has the inputs of an outage,
through which it must serve. The new side has those of a first start, after which it must serve within one member timeout. Nothing passes between them.
So one of these two promises, or fencing, must fail. [outage-default.md](../outage-default.md) checks nine designs in a model. The only one that keeps both
fencing and the outage makes every new node wait for the outage limit.

## A frozen clock

Freeze a node with all its clocks, remove it, and resume it. Until it hears from another process, it has the state of a run without the pause. A client
that starts now, with this node as its seed, also gets the same bytes as in that run, where it must accept the hit. So only a third party can tell.

| Third party | Why not |
|---|---|
| The store, for each request | Hits would wait for etcd, and stop in every election |
| Another node, for each lease | Two machines that are frozen together vouch for each other, and a single node could not serve |
| The client's wall clock, against a time in the grant | Needs synchronized clocks, which nothing else assumes. A host with a wrong time would get no hit, and a frozen client defeats it. |

The last is the only one that is cheap. It trades the assumption of running clocks for a stronger one, and needs a new grant that earlier clients do
not check. Requests that waited in the frozen node for longer than a lease are already refused, because the client counts from its send time.

A hypervisor or a time service is such a third party too, as an independent tester (a model) pointed out: it steps the wall clock after a resume. So a lease now also
ends on the node's wall clock, counted from the sending of its heartbeat or promise request (`wall_clock.rs` in `kvfence-membership`). A constant offset and a backward step change nothing.
The tests are `lease_ends_at_its_wall_clock_limit_while_its_own_clock_is_frozen` and `step_counts_only_toward_the_leases_that_were_requested_before_it`; no virtual machine was frozen.

It costs one more clock reading for each lease check, and misses from a forward step until the next heartbeat. The epoch still depends only on `CLOCK_BOOTTIME`, so a step loses no blocks.
For the same reason, ages ignore the wall clock. The time between a resume and the step stays open.

No rule closes that time. Run A freezes all nodes of a ring for 20 s, in which a new node removes them and completes a purge. Then a partition separates them and a new
client from etcd and the new node, and they resume. Run B has no freeze and no purge, the client's wall clock is 20 s ahead, and etcd elects a leader. The old nodes and the
client have the same inputs in both runs for 3 s, and in run B the manual promises hits.

## A restore that closes no connection

Cut off a node for 20 s, while its peers crash at the end of that time.

1. etcd's machine is frozen for those 20 s. The manual promises that the node resumes with its blocks.
2. etcd's machine is saved with its memory. The peers remove the node and complete a purge, and the machine is reverted.

Afterwards every running process has the same state in both runs, including etcd's TCP connections, Raft index and monotonic clock. So a node that resumes in the first
run serves purged blocks in the second. A peer that survives does detect the revert, and starts a new generation. To resume only if all known peers vouch for it is not enough,
because the remover can be a node that none of them has seen ([etcd-restore.md](../etcd-restore.md)).

The only safe rule is to drop the blocks whenever a lease ends. A generic HTTP/2 proxy that forwards the health
service has the same effect, and so do two stores that different nodes use at the same time.

## A node that joined after the restored snapshot

The restored store, and each node that starts on it, has the state of a run in which the missing node never joined. There a new node must serve at
once. The missing node, if it is cut off, has the inputs of an election, through which it must keep serving. It therefore serves for the rest of its
lease, at most 5.5 s by default, and its epoch cannot resume. This entry once claimed that no purge returns in that time. That holds only if a member of the
restored ring has at least its member timeout: see [restore-with-mixed-timeouts.md](restore-with-mixed-timeouts.md).

A wait of 6 s before each join would not end this. The restored ring lacks the node from the moment of the restore, before any node has taken a step.
