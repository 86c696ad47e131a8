Replaced by [the control plane](control-plane.md), except for heartbeats and votes. The code that this entry describes is in 78f19f5.

# Membership: conditional writes instead of etcd leases

## Problem

No hit may pass a client's final check under an epoch that the ring has removed. An etcd lease cannot give that: a
keep-alive does not go through Raft, and earlier research on etcd 3.4.23 saw a key with a 5 s lease deleted 0.26 s after
an acknowledged keep-alive. The store is therefore used only for compare-and-swap.

## Choices

The alternatives in this table were rejected by argument and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What conditions compare | Values, which contain a random incarnation and a heartbeat number | Revisions: a wiped or restored store issues them again |
| The heartbeat's condition | The previous value | Only the registration: a delayed heartbeat could bring back an old remover list |
| Learning of ring changes | A version key read with each heartbeat | Reading all members each time is quadratic. A watch has no bound on its delay. |
| etcd client | tonic with 13 hand-declared messages | The client crates need `protoc`. The JSON gateway needs base64 and can be disabled. |
| Who compacts | The node that writes a multiple of 1,024 | An elected node needs an election |
| First start | Wait T on an empty store, unless the launcher passes `--new-cluster` | Never waiting: the simulation breaks fencing with that at seed 11 |

A fresh node can know nothing about an earlier generation, because a wiped store and a new one are identical. Only
whoever starts the store knows.

## Measured

480 node processes and three etcd 3.4.23 members on loopback, all pinned to 8 cores of a 32-core machine that other
jobs also loaded. One run, default timing, no client load. The times include polling each node's metrics in turn, so
they are upper bounds.

| | |
|---|---|
| Start on an empty etcd until all serve with the whole ring | 8.8 s, of which 6 s is the quarantine; 23 ring reads per node; no store error |
| One join reaches all rings | 2.4 s |
| A paused node has left all rings | 8.1 s |
| Idle CPU | 0.08% of a core per node; 1.4 cores for the three etcd members together |
| etcd leader stopped for 7 s | No node fenced, no epoch changed |
| All etcd members stopped for 12 s | All nodes served; 0.44% of a core per node |
| etcd database after 25,000 revisions | 0.7 MB |

## What the simulation found

The first 40,000 seeds passed. Seeds 52,975, 154,093 and 228,415 did not, with one cause. A remover reads heartbeat n,
the node writes n + 1, and a restore takes the store back to n. The remover's timer has run since before n + 1, so it
deletes the key while that heartbeat's lease runs. I had assumed that detecting the lower revision was enough. But the
delete can be the very transaction that reveals it, and a remover that never saw the later revision has nothing to detect.

Nothing in the data shows such a restore; only the broken connection does. The store contract now says that a restore
fails one transaction of every client, and removers restart their timers after every error. tonic reconnects silently,
which would hide the error, so the driver gives each channel a connector that works once. The simulated restore used to
leave connections open and now resets them, as the contract says.

The seed numbers in this file belong to the schedules of that time. [etcd-restore.md](etcd-restore.md) changed the schedules,
and deals with restores that no node can detect.

A simulated load test also showed 78 surplus reads in 10 s after 480 nodes started together. Stale records named the first nodes
as removers, and a node reread only 32 of them per heartbeat. It now rereads 96.

## Evidence that the checks can fail

The tests inject 12 defects into the simulation's own drivers. Each is detected within the first 900 seeds; the slowest
is renewing a hit across a purge. In addition, ten one-line changes to the production state machine were each made once
and tested, and the random schedules caught all ten:

- counting the lease from the receipt; leaving without waiting out the lease;
- voting during a promise; promising after a vote; a promise quorum one short; ignoring a remover list still in flight;
- no wait after a probe; no final wait in a purge;
- no rollback detection; timers that span an error (caught only by the three seeds above).

## Known counterexamples to simpler designs

| Case | Test |
|---|---|
| A. A block is labelled with another identity | `put_that_spans_a_model_upgrade_stays_with_its_version`, `every_identity_field_and_boundary_changes_the_keys`. A writer that mislabels its bytes cannot be detected. |
| B. A cancelled write becomes readable | `commit_is_unknown_without_a_reply_and_aborted_after_a_rejection`; simulation defect `CommitWithoutRequest` |
| C. Late bytes reach another block | `a_pinned_block_keeps_its_bytes_after_eviction`, `get_that_ends_mid_payload_writes_nothing_afterwards`; the simulation pauses between the pieces of a put |
| D. A deadline is missed | `calls_end_on_time_against_a_silent_trickling_or_stopped_node` |
| E. etcd revokes a lease early | No etcd lease is used; `leader_pause_fences_no_node_even_without_promises` |
| F. A restarted node inherits an epoch | `restarted_nodes_wait_for_their_predecessors_and_get_new_epochs`, `second_process_with_a_live_name_never_joins` |
| G. A pause follows the lease check | Simulation defect `CountLeaseFromReceipt`; fault scenario `node-pause` |
| H. A frozen clock | `frozen_clock_extends_a_lease_only_until_the_next_heartbeat`; a documented limit |
| I. A commit crosses an epoch change | `neither_blocks_nor_reservations_cross_epochs`; simulation defect `KeepBlocksAcrossEpochs` |
| J. A false confirmation | `snapshot_restore_starts_a_new_generation`, `restore_does_not_revive_a_removed_epoch`, `timers_and_join_attempts_do_not_span_a_restore`, `fenced_nodes_resume_warm_after_an_outage` |
| K. A stale ring reads from a former owner | Allowed. Simulated clients hold stale rings and read from any member. |
| L. Clients cannot find the ring | `ring_of_another_generation_is_taken_only_from_a_node_with_a_lease`; fault scenario `store-wipe` |
| M. Ring versions go wrong | The recovery check of each simulated run compares every node's ring with the store's |
| N. A new epoch moves keys | Placement hashes names only; `values_match_the_golden_vectors` |
| O. An election fences everyone | `election_of_three_seconds_fences_no_node_even_without_promises` |
| P. A node is alive but stuck | `stalled_node_is_removed_and_rejoins_under_a_new_epoch`, `an_unfinished_probe_marks_the_thread_as_stuck_and_an_idle_thread_is_not` |
