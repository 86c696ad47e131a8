# The fault scripts on 0.4.0

Reviews of earlier releases left 120 scripts that need no inference engine, and five load checkers. Each script reproduces one fault on real processes, and exits with 0 if the behaviour is right,
1 if the fault shows, and 2 if its setup or its control fails. A model that did not write the product read and ran them all, each in private namespaces on a busy machine.
The later commit is b8a45de5 with the fix in the first row. A *port* is a copy with the stated change. The ports of scripts that exited with 2 also exit with 0 on e0d23506.

| Script | e0d23506 | Later commit | Disposition |
|---|---|---|---|
| `b38aafd/node/full_link_goodput` | 1 | 0 | [Fixed](bugs/routes-hide-a-full-link.md) |
| `node/large_block_refusal` | 1 | Not run | Listed. It refused 1 of 80 blocks, and 5 of 1,000 in two longer runs on the same 4 cores; none of 1,740 on 12 shared ones. Over 2 MiB were free, but no page was movable. |
| `network/overloaded_link` | 1 | Port: 0 | Listed. Its 100 clients have one address, so the node refuses nothing: complete restores use 0.30 and 0.09 of the link at loads of 1.5 and 3. With `--link-rate` they use 0.95 and 0.92. The port gives the clients 12 addresses. |
| `load/request_overload` | 2 on 4 cores, 0 on 8 | 0 | It needs 8 cores; on 4 the load generator falls behind. On partly shared cores it delivered 61,095 and 61,394 blocks a second, and on the later commit 20,415 and 86,788, against a limit of 20,000. |
| `load/throttled_nodes` | 2 on 4 cores, 0 on 8 | 0 | It needs 8 cores; on 4 its control fails |
| `operator/etcd_stale_standby` | 2 | Port: 0 | Nodes now serve through the outage. The port requires that, and still that no epoch ends. |
| `operator/literal_secret_upgrade` | 2 | Port: 0 | The port passes `--old-format` to get repeatable tokens |
| `b38aafd/cluster/joiner_stopped_during_moves` | 2 | Port: 0 | A joiner is no longer ready before a slower, earlier one. The port requires readiness after the drain, and also looks up directly after it. Its timeout is 170 s instead of 118 s. |
| `b38aafd/dependencies/drain_during_store_outage` | 2 | Port: 0 | A log line has another prefix |
| `b38aafd/membership/substitute_copies_after_drain` | 2 | Port: 0 | Its trigger lost nothing. Its control with SIGKILL lost 248 blocks that had moved to the killed node, because substitutes no longer wait 20 s. In that control alone, the port exempts the blocks that this node serves. |
| `b38aafd/operator/clusters_share_default_name` | 2 | Port: 0 | A purge on a new etcd waits 5 minutes. The port passes `--old-nodes-stopped`. |
| `b38aafd/operator/ignored_max_age_settings` | 2 | Port: 0 | An empty configuration file is refused. The port writes a comment. |
| `b38aafd/operator/max_age_set_after_run_length` | 2 | Port: 0 | The run length is fixed while a ring has members. The port requires that a node with another one does not join, and checks the ages after a rolling restart. |
| `b38aafd/operator/two_renames_refused` | 2 | Port: 0 | A file without the markers cannot lose a limit, which is listed. The port makes the same edits with the markers, and two others without them. |
| `78f19f5/cluster/`: `host_cache_thread_with_many_tenants`, `restore_cut_short_by_idle_nodes`, `slow_join`, `store_cut_by_deadline` | 0 | 0 | Unchanged |
| `b38aafd/client/`: `background_store_after_purge`, `callback_thread_limit`, `exit_with_awaited_calls`, `fork_during_restores`, `gevent_client_hang`, `many_segments_late_restore`, `one_silent_connection`, `slot_ring_stack_overflow`, `stream_store_max_age` | 0 | 0 | Unchanged |
| `b38aafd/cluster/`: `breaker_never_closes`, `continuation_during_join`, `drain_after_join`, `duplicate_age_after_move`, `etcd_partition_empties_cache`, `fallback_after_many_joins`, `permanent_miss_after_failover`, `permanent_miss_after_restart` | 0 | 0 | Unchanged |
| `b38aafd/dependencies/`: `compaction_with_custom_prefix`, `drain_at_connection_limit`, `etcd_authentication_stall`, `etcd_single_name`, `etcd_single_name_paused_leader`, `etcd_slow_disk`, `max_age_at_connection_limit`, `node_exits_at_thread_limit`, `restart_after_crash` | 0 | 0 | Unchanged |
| `b38aafd/membership/`: `damaged_announcement`, `drain_during_fill`, `join_hides_continuation`, `lost_node_beside_restart`, `purge_on_draining_seed`, `purge_removes_later_blocks`, `purges_starved_by_heartbeats`, `slow_etcd_drops_blocks`, `slow_peer_delays_stores`, `substitute_copy_hides_continuation`, `unreachable_joiner` | 0 | 0 | Unchanged |
| `b38aafd/node/`: `erasure_behind_reservation`, `purge_stalls_node`, `second_model_evicted`, `tenant_sent_bytes_zero`, `unequal_link_share`, `writes_throttle_reads` | 0 | 0 | Unchanged |
| `b38aafd/operator/`: `demo_inherits_environment`, `etcd_behind_one_address`, `invalid_certificate_reloaded`, `max_age_set_after_duplicate`, `purge_count_on_draining_node`, `purge_repeated_flag`, `purged_bytes_on_fenced_node`, `ring_alert_in_rolling_restart`, `unreachable_node_is_ready` | 0 | 0 | Unchanged |
| `client/`: `address_space_limit`, `descriptors_closed_after_fork`, `empty_config_file`, `multiprocess_metrics`, `recovering_sigbus_handler`, `repeated_metric_families`, `slot_ring_interrupt`, `trace_excerpt_offset` | 0 | 0 | Unchanged |
| `load/`: `brief_pause`, `late_nodes`, `slow_readmission`, `small_shared_memory` | 0 | 0 | Unchanged |
| `network/`: `address_reused_by_other_cluster`, `bbr_between_hosts`, `connection_limit`, `delayed_node`, `etcd_outage`, `etcd_restart`, `hit_rate_metric`, `lossy_clients_affect_others`, `model_version_change`, `rate_limited_node`, `rolling_restart`, `slow_name_server`, `tls_authority_rotation`, `token_rotation`, `trace_with_other_units`, `wrong_advertised_address` | 0 | 0 | Unchanged |
| `node/`: `cli_usability`, `greedy_tenant_latency`, `health_report_avoidance`, `index_memory`, `membership_thread_panic`, `prefault_small_blocks`, `purge_aborts_stores`, `purge_blocks_heartbeats`, `purge_overflow`, `secret_file_comment`, `stopped_reader_memory`, `unaligned_block_cpu` | 0 | 0 | Unchanged |
| `operator/`: `graceful_leave`, `no_alert_without_clients`, `vllm_untested_release` | 0 | 0 | Unchanged |
| `promises/`: `bus_error_forwarding`, `duplicate_put_after_split`, `erasure_after_late_reply`, `erasure_beside_retired_token`, `erasure_during_slow_replacement`, `purge_before_node_start`, `wall_clock_offset` | 0 | 0 | Unchanged |
| The checkers `client_load` (with and without faults), `fault_schedules` and `planned_changes` | Not run | 0 | Unchanged |
| The checker `run_load` with `check_history`, on the coordinator | Not run | 0, 1 | Unchanged. Two runs reported 77 and 19 lost blocks. In the second, a node had finished its drain, a receiver crashed 2 s later, and the leaving node still gave hits, which the checker took for new confirmations. A crash may lose those blocks. The first has the same pattern in its summary, but its record was not kept. An earlier run on saturated cores exited with 1: 2 of 30,978 calls were 57 and 65 ms late while their threads waited for a core, which is listed. |
| The checker `run_stress` | Not run | Port: 0 | The port speaks protocol 3 |

No run had a wrong hit.

## `overloaded_link` in the simulation

`complete_restores_use_most_of_a_link_that_one_or_two_hosts_overload` was an expected failure until [overloads were measured](overload-gate.md). 96 clients restore one prompt of 2 MiB from one node, at three times its link's 50 MB/s.

| Client hosts | Complete restores over the link's rate (limit 0.70) | `overloaded` | `deadline` |
|---|---|---|---|
| 1 | 0.39 | 0 | 370 |
| 2 | 0.24 | 0 | 391 |
| 12, the control | 0.99 | 285 | 0 |

At a load of 0.7, the second control, no restore ends for either reason. Runs of 15 s instead of 6 s on three seeds gave 0.39 to 0.45, 0.29 to 0.33 and 0.98 to 0.99, and 0.74 to 0.82 with 3 hosts.
Real processes lose more (0.09), for a reason that was not traced. A simulated node has no `--link-rate`; `one_client_host_is_served_like_many_if_the_link_rate_is_configured` covers that setting.
