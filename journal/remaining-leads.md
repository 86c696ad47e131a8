# What became of the review's rows

The review of b38aafd listed what the journal and the manual left open, and its testers (models) listed leads. Both lists of rows have ids that begin with C,
so the tables keep them in separate columns. [Another entry](test-weaknesses.md) has the rows on tests (T1 to T10, E1 to E16).
[Known issues](../docs/known-issues.md) says what is still open of a row that has a bug entry.

## Rows that broke a promise

| Journal | Manual | Subject and entry |
|---|---|---|
| W1, W10, W11, W13 | B11, B12 | [Hits after a wipe, a restore or a frozen clock](bugs/limits-of-fencing.md) |
| W2, S2 | B2 | [Incomplete files](bugs/recreated-files.md) |
| W3 | B1 | [The age of a duplicate](bugs/duplicate-age.md) |
| W4 | B3 | [NaN in a reused page](bugs/reused-page-nan.md) |
| W5 | | [One activation scale for a batch](bugs/batch-activation-scale.md); no real FP8 engine has run |
| W6 | B5 | [Writes to weights outside the sample](bugs/uncounted-weight-writes.md) |
| W7 | B6 | [Model files that change during the start](bugs/files-replaced-during-start.md) |
| W8 | B4 | [A replaced LoRA adapter](bugs/replaced-lora-adapter.md) |
| W12 | B10 | [A write that escapes a purge after a restore with a raised member timeout](bugs/limits-of-fencing.md) |
| S3 | | [A note in the secret file](bugs/note-beside-passphrase.md) |
| S4, S9 | B14, C8 | [Exposed tenant names, and the unit's copy of the secret](bugs/shipped-deployment.md) |
| S5 | C6 | [One tenant takes all reservations](bugs/tenant-reservations.md). Exhausted connections are a stated exception. |
| L1 to L4 | A8, A9 | [Late calls with busy CPUs or a new huge-page buffer](bugs/late-calls.md) |
| L5 | | [A quadratic scan of rejected blocks](bugs/quadratic-client-scans.md) |
| L6 | C3 | [Pages after the death of an LMCache server](bugs/lmcache-lost-pages.md) |
| C1 | A1 | [Collapse under overload](bugs/overload-collapse.md) |
| C2 to C4 | A2, A4, A5 | [Recovery with full CPUs](bugs/recovery-with-full-cpus.md) |
| C5 | A3 | [No substitute for a node without a lease](bugs/no-substitute-without-lease.md) |
| C6 | A6, A10 | [Healthy nodes count as stalled](bugs/limits-of-failover.md) |
| C7 | A15 | [A store hides readable blocks](bugs/hidden-continuations.md) |
| C8 | A13, D2 | [Blocks are dropped after an outage of etcd](bugs/etcd-timeout-as-restore.md) |
| O1 | A20 | [A drain loses blocks](bugs/abandoned-moves.md) |
| O4 | B9 | [A purge runs twice](bugs/purge-runs-twice.md) |
| O5 | C5 | [A vanished client's connection](bugs/vanished-client.md) |
| O7 | D1 | [The host cache grows without its lock](bugs/host-cache-size.md) |
| O11 | | Moved blocks counted twice in a metric; fixed |
| U1 | A7 | [The fallback to a previous owner](bugs/fallback-in-large-resize.md) |
| | A22 | [A load without one deadline](bugs/window-load-timeouts.md). A stream's timeout still pauses while all slots wait for the caller, as the manual states. |
| | C4 | [A stopped reader keeps blocks allocated](bugs/stopped-reader-pages.md) |

## Other rows

| Journal | Manual | Subject | Verdict and reason |
|---|---|---|---|
| S1 | | A host on the path changes blocks | No promise without TLS |
| S6 | | Commit ids show other tenants' write rate | No promise against timing inference |
| S7 | C1 | Bytes stay in a host cache without a client | No promise; they are never a hit |
| S8 | | Blocks reach swap | No promise of erasure from swap |
| C9 | | Lost nodes stay until `--outage-limit` after a mass loss | No promise: a stated exception of that flag |
| C11 | | A member that only clients cannot reach stays | No promise of its removal; clients use substitutes |
| O2 | A21 | An upgrade from 0.2.0 loses hits | No promise: the upgrade steps state it |
| O9 | | `check-engine` misses small damage | No promise: it samples |
| O10 | C10 | Missing alerts; an idle engine's metrics lag | No promise of those alerts; the lag is stated |
| | A11, A12 | Kernels before 6.15; sandboxes without receive timestamps | No promise: stated requirements |
| | A14 | No compaction of a shared etcd | No promise: that is left to its operator |
| | B8, B13 | A purge without a match exits with 0; SGLang's clear does nothing | No promise: both are documented behavior |
| | C2, C9 | The host cache does not shrink; a forked child keeps sockets | No promise: both stay within their bounds |
| C10 | A16, A18, A19 | Latency with ring changes, a slow node or a flash crowd | Speed targets |
| | A17 | Slow hosts lower the link's estimate | A speed target; `--link-rate` replaces the estimate |
| O8 | | No limit on a client's handshakes | Refuted by reading: the nodes times the connections for each bound them |
| | A23 | A fixed ping interval of 50 ms | Refuted by the review itself: it is a quarter of `stall_timeout` |
| W9 | | Batch-dependent state in an accepted model type | Not tried: no instance is known |
| C12 | | Aborted writes overflow the age inquiries | Not tried; the effect is refused writes |
| O3 | | Requests and uploads are not charged to a tenant | Not tried; equal shares are promised only for a link |
| O6 | C7 | A client's heap grows by 0.3 MiB in a run | Not tried: it needs a long run |
| U2, U3 | | Commits and modules without a review | Not tried as a whole; testers read parts of them |
| U4, U5 | | No run with 4,000 clients or 480 nodes | Not tried: it needs several machines |
| U6, U7 | | No run on a GPU; unread parts of the engines | Not tried. A full SGLang server has since run on a CPU. |
| U8 | | A receive window below one segment | Not tried: its fix has no directed reproduction |
| U9, U10 | | Gaps in the independent checks; systemd and Kubernetes | Not tried item by item; neither systemd nor Kubernetes has run |
| | D4 | A purge fails after 5 member timeouts | No promise beyond that time, which the manual states |
| | D5 | A host cache on a disk delays a call | Not tried; it needs an explicit directory outside a tmpfs |
| | D6 | The table of promises omits fencing across a restore, and retired secrets | Not changed; both have known issues |

## The testers' leads

| Area | Leads with a bug entry |
|---|---|
| Adapters | [A forced clear during a load](bugs/lmcache-forced-clear.md); [the model's path in LMCache's keys, SGLang's releases, split GGUF files](bugs/identity-omissions.md); [a producer loads](bugs/lmcache-producer-loads.md); [function attributes](bugs/transformers-callable-state.md) |
| vLLM | [The reference of `check-engine`](bugs/check-engine-reference.md); [serial timeouts](bugs/window-load-timeouts.md); [a window's first page](bugs/window-page-not-stored.md); [`max_offload_tokens` of 0](bugs/offload-limit.md) |
| Client | [A panic in a connection's task](bugs/connection-task-panic.md); [concurrent `close()`, jitter after a fork, argument errors](bugs/python-api-edges.md); [the host cache's tenants and thread](bugs/host-cache-start-state.md); [the log thread](bugs/callbacks-at-thread-limit.md); [chains of 2^20 blocks](bugs/late-calls.md) |
| Cluster | [A restart after a crash](bugs/no-substitute-without-lease.md); [shortened chains](bugs/hidden-continuations.md); [a failed member reported as `not_found`](bugs/scan-hides-failures.md); [a start during a join](bugs/client-starts-during-join.md); [ages of duplicates](bugs/duplicate-age.md) and [of reservations](bugs/stream-max-age.md); [trial reads from the host cache](bugs/breaker-never-closes.md) |
| Moves | [SIGTERM during a fill](bugs/drain-after-join.md); [a substitute's list, a joiner that drains, a put on the receiver, a drain without a lease, the connection limit](bugs/abandoned-moves.md); [a purge's count](bugs/purge-counts-copies.md) and [its failover](bugs/purge-runs-twice.md) |
| etcd | [Transactions abandoned after 1 s](bugs/slow-etcd-leader.md); [the cluster id](bugs/second-etcd-as-proof.md); [an outdated token, authentication on a stalled follower](bugs/etcd-refused-token.md); [one name for all members](bugs/etcd-timeout-as-restore.md) |
| Node | [A cgroup's available memory](bugs/cgroup-available-memory.md); [two client hosts](bugs/unequal-link-share.md); [stalls during growth](bugs/purge-stalls-node.md); [a low estimate after writes](bugs/writes-throttle-reads.md); [TLS 1.2](bugs/invalid-certificate.md) |
| Operator | [A second `--config`](bugs/purge-repeated-flag.md); [names with a comma](bugs/ignored-max-ages.md); [the unit's etcd password](bugs/shipped-deployment.md) |

| Other lead | Verdict and reason |
|---|---|
| A secret file that is mounted alone misses a rename | No promise: the manual requires a mount of the directory |
| `save_pretrained` makes the next `prefill` raise `ValueError` | [Reproduced, and fixed](bugs/transformers-saved-model.md) |
| `enable_kv_checksum`, `enable_permute_local_kv` and `mm_tensor_ipc` are not restricted | Not tried; their effect on the state is unknown |
| A fork into a new PID namespace keeps process id 1 | Not tried; forks are still detected by the process id |
| An etcd learner's refusal is taken for disabled authentication | Fixed: [a learner is not selected](bugs/etcd-learner.md) |
| The 33rd admin connection aborts the oldest instead of waiting | [Reproduced, and open](bugs/admin-connection-closed-early.md) |
| `in_progress` keys count against a connection's reservations; pinned victims refuse a write | Not tried; the effect is refused writes |
| A protected block shields older ones; only 16 versions are compared | Not tried; the effect is the order of eviction |
| A pod without an address is no target of the PodMonitor | Not tried: it needs Kubernetes |
| Link faults at 25 Gbit/s; settings, engine releases and messages that a tester did not run | Not tried; no fault is suspected in particular |
