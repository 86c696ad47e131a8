# An independent review of the redesign

A reviewer (a model) who wrote none of the code checked two things against 78f19f5: the proofs that end known issues, and the fault tests that were replaced. Where this entry
differs from a proof's own entry, it overrides it. The verdicts describe the code at the review; later entries may have fixed a remainder.

## The proofs

A proof covers a case only if the product already promises the opposite action in the second run. If a process has a separating input, or can get one cheaply, the case stays a known issue.

| Case | Verdict | Attempt to refute it | Expected failure for the rest |
|---|---|---|---|
| [A reverted change during `prefill`](prefill-precondition.md) | **Refuted** | The adapter need not detect a change that cannot reach its model. With PyTorch 2.13, `torch._lazy_clone` shared the memory through a `linear`, and kept its values through a write to `.data`. The SDPA operator, called directly, ignored `sdpa_kernel`. Private subclasses could hold the methods (not tried). Writes through an earlier raw pointer would remain. | `test_reverted_change_of_shared_state_does_not_affect_the_state` |
| [A frozen node](control-plane.md#what-no-rule-can-fix) | Only for a client that starts later or is frozen too, and reaches no other member | A running client's clock advances by the freeze and the node's does not. The node's monotonic time in a grant would show that, without synchronized clocks. | `running_client_that_reaches_only_a_frozen_node_gets_no_purged_block` |
| Nodes that a wipe or restore hides, also with a longer limit | Stands | The store has no address of them. A client with seeds in both rings cannot tell which is older. | |
| Two stores | Only if their nodes cannot reach each other | The second run needs crashed peers, but these answer address checks. In the test, the removed node still serves after 30 s. | `node_on_a_copy_of_the_store_stops_once_its_peers_have_removed_it` |
| A revert that closes no connection | Not proven | Its entry names a fix | `revert_of_one_heartbeat_removes_no_node_during_its_lease` |
| Two restores within 6 s | Not proven | Its entry names a fix | None was built |
| [No client reaches a joiner](handover.md#no-node-can-know-that-clients-cannot-reach-it) | Stands | Busy clients could report the joiner, which the proof omits. But they send the same reports if the rule is on their side, and one tenant must not block every restart. | |
| One node of two cannot connect | Stands | A new client connection shows that the node is healthy. But an inbound rule for the peer alone drops the same packets, and then it must leave. | |
| A first node's address | Stands | It could connect to itself, but a NAT or a published container port gives the same refusal, silence or foreign answer | |
| State from before a start without a survivor | Only on etcd | The second run needs a restore. A coordinator with `--new-cluster` has none, and the client has seen its generation. The log's length is a choice too. | `state_from_before_a_restart_of_all_nodes_of_a_new_coordinator_is_accepted`, `purges_of_other_tenants_never_count_as_the_last_one` |
| [Unfinished writes at a quota](quota-and-unfinished-writes.md) | Only for writes that have sent data | The deleted test's reservations had none, and so need no memory | `write_succeeds_while_reservations_without_data_fill_the_quota` |
| [Model versions](version-ambiguity.md) | Stands | No request names a replacement, and each later history has both continuations too | |
| [Admin connections](bugs/admin-connection-closed-early.md) | Stands | `sock_diag` or a spare descriptor shows the queued request. But it is a probe in both runs, and the argument repeats for any bound. | |

Two fixes were partial, and one new issue had no test. They now have `pause_of_four_of_seven_nodes_leaves_an_idle_substitute`, `draining_node_serves_reads_with_the_rest_of_its_link` and `client_drops_a_ring_that_a_restore_has_undone`.

## Tests that had become weaker

Reading the replacements found little, because the losses were small tests that had been deleted with their files. So the review listed all deleted test names, and disabled 33 rules of fencing, purge
and maximum age, one at a time. 16 of them failed no unit test of the core, the node's state or the client's location. Two more, the first rows below, had no test before the review's first commit.

| Rule | Guard |
|---|---|
| A purge is applied before a lease is renewed | An assertion in every test of the membership machine |
| A purge that the log has dropped still refuses earlier state. The old tests run at most 71 purges, and the log now has 4,096. | `log_keeps_the_last_purges_and_a_dropped_one_still_takes_effect` |
| A deletion is conditional on the heartbeat | `late_read_of_a_remover_deletes_no_record_with_a_later_heartbeat` |
| A late result or a store error restarts the timers (2 rules) | `late_results_restart_the_removal_timers`, `store_error_restarts_the_wait_for_a_predecessor` |
| A purge's position depends on the purge, and on those before it (2 rules) | `same_call_has_another_position_after_other_purges` |
| A missed purge ends the epoch | `epoch_ends_if_the_log_has_dropped_a_purge_that_it_has_not_applied` |
| An epoch's start counts as a purge | `start_of_an_epoch_counts_as_a_purge_of_every_namespace` |
| A completion covers no later purge | `completion_covers_no_later_purge` |
| An overtaken put passes on its age | `stalled_put_gives_its_age_to_the_copy_that_has_overtaken_it` |

Each guard fails without its rule. The simulation had dropped its defect of an unconditional deletion, on the grounds that the condition protects nothing. It does: silence counts until a read's result arrives, and the node can renew while that is on its way.

Seven rules got no test. By reading, the age in a commit has a CLI test, and the commit repeats the check of an expired move. The others are the conditions on a vote and on a move to `lost/`,
the restart of the final waits after a gap, the restart of the other rings' timers, and a newer ring in a reply with ages.

**Wrong guesses.** The first test of the late read passed without the rule; it now asserts that a deletion was attempted. A store error no longer restarts the quarantine, which looked like a bug. But that counts from the
generation's creation, which follows every older heartbeat.

**Still weaker.** A purge in a new generation waits 5 minutes, so few random schedules see one return, and only directed tests check that wait. The real-process checker excuses every put of a writer that is cut off from the older copy;
the auditor's puts check the receipts instead. `trickle` no longer requires its reads to be on the trickling node, but counts that node's pieces.

## The replaced fault tests

*Compared* means that the reviewer read the old and the new test. *Sampled* means some of the new tests. *Names* means only the lists of tests and the authors' reasons.

| Tests | Reason | Check |
|---|---|---|
| Simulation's checker and random schedules | Removal now means a deletion. The exemption for split rings is gone, and there are four more violations. The defects of exit probes, history ids and standby connections went with those. | Compared |
| Simulation's `scenarios.rs`, `store_history.rs`, `fencing_limits.rs`, `reachability.rs` | An epoch ends with its lease. Hidden nodes serve until their limit, and purges wait instead of failing. The handover of generations and the full log are gone. A join has three steps, so `Active` gets 4 s more. | Compared |
| Simulation's `mixed_timeouts.rs`, `state_time.rs` | The member timeout is at most 6 s, and purges wait for a witness | Compared |
| Simulation's `confirmed_blocks.rs` | Convergence now includes the moves, so they wait for the registration | Names |
| `outage_model.rs`, `restore_model.rs`, wipes and departures in `model.rs` | `membership_model` has the new rules | Names |
| All of the core's membership tests | Founders, mixed releases and history ids are gone; the rest runs on several machines | Sampled, and rules disabled |
| `continuity.rs`, and parts of `etcd.rs`, `driver.rs` and `coordinator.rs` | Standby connections are gone, and the gRPC proxy is accepted. `outages.rs` and `rings.rs` assert on epochs. | Sampled |
| The node's `rebalance/tests` | Sampling, the grace period, deferred copies and the fill timeout are gone. A purge counts copies, and the run length is fixed. | `safety.rs` compared; names |
| Age reports, sketches and inquiries, the node's purge log, eight CLI tests of the maximum age | Writers, offers and receipts carry ages, and the writer admits a write | New tests read, and rules disabled |
| The CLI's `moves.rs` and `alerts.rs` | A proxy blocks a move, because no pause can last 600 s. An unreached joiner takes no blocks. | Sampled |
| The client's router, `first_ring.rs`, `unreachable_fallback.rs`, parts of `failover.rs`, `overload.rs` and `replies.rs` | A miss asks every candidate. Fallback periods, fill notices and earlier releases are gone. | Sampled |
| Scenarios `store-outage`, `store-wipe`, `purge-restart`, `soak`, `trickle`, `failover`, and two bug reports | [Their entry](fault-scenarios-on-protocol-3.md) | Compared, not run |
| `check_upgrade.py` | Two rings instead of a mixed one | Names |
| Read leases, renames and writers of files; certificate names; admin connections | [Contents decide](file-formats.md), [each name keeps a certificate](certificate-selection.md), and the limit follows the descriptors | Names |
| Changed weight files | [The digest is that of the loaded bytes](weight-descriptors.md), or the cache is off, instead of a failed start | Sampled |
| Overflows, models that cannot be copied, `kv_hints` | [A bound](overflow-bound.md) instead of a refusal, `exclusive_use`, and no bypass | Sampled |
| Expected failures of model versions and of an only member's address | Their proofs stand | Compared |
