# Review of the tests that changed after 0.2.0

A fault test may be replaced only by one as strict. This is a model's review of every test that was changed, replaced or deleted between
a434820 and 7f36abc. The model wrote none of those changes. It read the differences, and ran only what the text names.

## The rule "a hit has its put's epoch"

Its successor traces a hit to its put through recorded moves, each under a live lease. The review looked for histories that the old rule
rejects and the new one wrongly accepts.

### History checker (`tools/kvfence-bench/src/faults/checker`)

| History | Result |
|---|---|
| No move, a chain with a gap or in the wrong order, a move after the hit, or a move of another block | Rejected |
| A move after the sender's lease or removal, or to a receiver that is paused until then | Rejected |
| A move that renews the age or passes a purge | Rejected; both count from the put |
| A hit on a replaced commit, with a move back that follows the hit or whose source never had the block | **Was accepted.** Fixed, with both cases in `hit_on_a_replaced_commit_violates_revalidation` |
| A hit on a replaced commit, with a move into that epoch whose lease ended after the replacing put began | Accepted. The proxies see the read, not the commit, so the move may have come second. |
| **In a load-only run**, once the hit's node reports any received move: a hit under any epoch of its put's generation. Also a hit on a replaced commit after any ring change. | **Accepted, and less strict than before** |

With recorded moves the rule is now as strict as the old one. Without them it is as strict only until a node's own counter
shows a move; from then on some chain is always possible. Such blocks are counted in `untraced_block_count`. The load-only test has no move, and now requires that count to be 0. That leaves
load-only runs on other machines, which would miss a node that keeps its blocks across epochs and also receives a move. Closing that gap needs
a record of each move from the nodes. The `tls` scenario had the same gap until the proxies terminated TLS between nodes. Every scenario's test now requires a count of 0.

### Simulation (`tools/kvfence-simulation/src/checker.rs`)

A move is recorded by reading the receiver's store, so an unrecorded one still ends in `CrossedEpoch`, and both earlier defects for that violation are
detected. The checker compared a move with the removal of both epochs, but **accepted one after the sender's lease** while the ring still had
the sender. `MovedAfterLease` now rejects that. It passes 5,000 schedules and detects `IgnoreSenderLease`. Runs with a frozen clock are exempt from both,
as I3 says.

## Load tests of the simulation

| Test | Verdict |
|---|---|
| Lossy node | The strictness lost in b7e39fb is restored: no breaker may close, where 4 readmissions were allowed. It passes, at the peak instead of a tenth of it. |
| Limits for slow and lost nodes | Replaced with the targets: p99 within 2x from 30 s on (was 1.5x from 2 s on), and no restore over 300 ms (was 100 ms). Stricter: 90% of the hit rate (was 85%), p99 after a loss, and the closing of breakers. |
| Their workloads | **Less coverage.** No test runs at a tenth of the peak any more, the lossy node's included. Only the ignored tests have faults in a ring of 48; the others have 2 to 8 nodes. |
| `every_node_fault_with_and_without_host_caches` | The limit of no closed breaker is unchanged. **It failed at f49032c**: 2 breakers closed at 1 MB/s without host caches. |
| False advice | Deleted with advice |

## Other tests

| Test | Verdict |
|---|---|
| Recovery periods of the fault scenarios, and four periods of `purge`, `credentials` and `host-cache` | The same floors, but **less strict in time**: a period lasts up to ten times as long if the loads make fewer requests. A fault that only slows the clients down can pass. I4 still bounds each call. **Since reverted** to the fixed periods. |
| `index_memory` | **5% looser**: 420 bytes a block instead of 400, as documented. It measures 400 to 401. |
| The tests' etcd does not sync | As strict. No test cuts its power. |
| Random schedules, `join-leave`, mutations | Stricter. Every earlier fault kind, defect and mutation remains. |
| `rolling_restart_under_load_causes_only_misses` | Stricter: a hit rate of 0.8 instead of 0.3. The load is longer because stops are. |
| Client: two tests of advice, and the limit of an eighth of the ring | Their design is replaced. The successor bounds control traffic more tightly, at one ping for each silent node. |
| Client: queue of a silent node; release of the caller's memory | As strict. They wait for what is now asynchronous. |
| Golden vector of weighted placement | Follows the new placement. Keys, checksums and frames are unchanged. |
| Node: advice, and its log line | Deleted or inverted with the feature |
| Node: `stalled_clients_release_their_memory_and_connections` | As strict. The refused late commit still proves the expiry, and `recovery.rs` checks the counter. |
| Node: `a_connection_with_a_full_queue_has_its_gets_refused` | As strict. Probed gets keep shedding from hiding the limit. |
| Rewritten secret and configuration files | Follow the new rule for incomplete files, and add two refusals |
| Eviction: the order of groups | Deleted with the group queues. `store/tests/migration.rs` has the order by age, as one example instead of a property test. |
| Alert selectors in `monitoring.rs` | As strict. Only the new rules for engines are left out. |
| Host cache: SIGBUS handler, claims of rechecks | Their designs are replaced. The successors add truncation during a write, and unanswered rechecks. |
| Host cache: `memory_follows_popularity_across_block_sizes` | The same assertions, on a workload without returning blocks. A new test covers those. |
| Host cache: resuming reader and writer | As strict. The reader must now stop after exactly one piece. |
| Host cache: the victim tree; a copy from a changing source | Deleted with their code. The ordered set that replaces the tree has only the cache's own tests. |
| Adapters: untested releases | The refusal is now a setting, and both values are tested |
| Adapters: a replaced LoRA adapter | Stricter: it required a wrong local read, and now allows none |
| Adapters: mock requests with `prompt_embeds` or `resumable` | Moved to real vLLM requests, so they need vLLM installed |
| A trace's first arrival | Follows the new rule. Another test checks the offsets. |

## The client's state machine

The same review read the rewritten state machine and its driver against I1 to I7 and against a434820. It found no path to a wrong hit, a second
writer of a block, a commit after `aborted` or a panic. It found:

| Fault | Change |
|---|---|
| A restore without probes that ended before the stall timeout never opened a silent node's breaker, because its cancelled get was no longer timed | Such a restore prompts one ping |
| The end of each store scanned the waiting runs of all calls. Ending 8,000 stores took 3.5 s on a loaded machine. | The runs are indexed by node: 24 ms. A test covers the result, not the time. |
| A closed client kept the id of each later call | Removed with the call |
| Pings are 50 ms apart whatever the stall timeout, so at 30 ms a running node that holds a get counts as stalled. 50 ms and more passed. | None. The default is 200 ms. |
| After an overload rejection, a store scans all later blocks for each rejected one | None. By reading, it matters only for chains of about 100,000 blocks. |

## Later changes

A second model reviewed the changes after 495c21d, and the adapters' changed tests in 9a651ed. It wrote none of them.

| Test | Verdict |
|---|---|
| Callers of `reserve_run` and `handle_pong` | As strict. Only the arguments changed, to the former values. |
| The fault proxy, the simulation's history and the fuzz target | As strict. Each treats `ReserveUnsplit` like `Reserve`. The new request has no golden frame. |
| Host cache: a limit on rechecks starves no copy | Deleted with the limit. The successor requires all due copies in each round. The client's batches of 2,048 have no test. |
| Host cache: the policy's hit rates | The same limits. The test has its own copy of the loop that searches for a victim. |
| Deadline mutations | As strict. The same runs and controls, now one at a time. |
| SGLang: `input_embeds` moved from the bypass test to the rejection test | Stricter: the embeddings must be gone |
| vLLM: `test_state_from_another_connector_is_never_stored` | Stricter. It keeps its assertions and adds the refusal. |
| SGLang: the rejection test, in place of a reproduction of the batch's embeddings | As strict for that fault, because only `Req`'s constructor sets these fields. **It missed a crash** of [the rejected request itself](caller-tensors.md#faults-in-the-fixes). |
| vLLM: the rejection of `features`, in place of a reproduction of shifted media | **Narrower:** it calls the replaced function, not the endpoint. By reading, the endpoint of both releases passes all `features` to it. |
| vLLM: zeroed pages | **It missed a wrong hit**, because the simulation calls the hooks in the GPU runner's order. A new test has the CPU runner's. |

The changes to the link's rate estimate and to the ping interval in 74f2942 came without a test of their own.

## Restored tests

A third model, which wrote none of the changes, restored what the sections above list as less strict.

| Test | Change |
|---|---|
| Lossy node | It ran without an allowed readmission only at the peak. It now also does at a tenth of the peak, where b7e39fb had allowed four: no breaker closes in 600 s. |
| Load at a tenth of the peak | Restored for slow and delayed nodes, with the limits of the peak's tests. Without advice a client learns only from its own requests, so the periods are ten times as long and have as many requests. |
| Faults in a ring of 48 | A slow and a paused node run by default again |
| `index_memory` | 400 bytes again. It measured 411. Removing padding from the policy's slots gave 404. The test also filled the store's queue of recent commits, 384 KiB that a node empties; it now empties it too, and measures 393. |
| The epoch rule in load-only runs | One rule for all runs, see below |
| `ReserveUnsplit` | It has had a golden frame since fb84727 |

**The restored load found a fault.** With one node at 1 MB/s, 39 breakers closed in 600 s, and 22 with host caches. They were those of healthy nodes. Such a node copied its
substitute blocks to the slow one, and took that queue for its own link's: it estimated 0.5 MB/s for a link of 390 MB/s. At the peak, its other traffic hid that.
Since 8be3cda a link's rate is measured only while two hosts have a backlog, and none closes without host caches.

With warm host caches in the ring of 48, 24 breakers of the slow node still closed, for clients without a baseline for the rate. That is
[fixed](circuit-breaker.md#breakers-that-opened-for-healthy-nodes), and the case runs again.

For the epoch rule, these options were considered:

| Option | Result |
|---|---|
| Limit the untraced blocks to the node's count of received moves | No: moved blocks without a hit leave room for wrong ones |
| Fail every run with a move | No: joins and drains could not be checked on other machines |
| Nodes log each received block at the trace level, and loads record their blocks' checksums | Chosen. A checksum names one attempt's bytes, so the rule is the same as with proxies. A lost log line can only add a violation. |

The logs are the nodes' own, so unlike a proxy they would not show a node that reports a false lease. They do show one that keeps its blocks across epochs. The polling of
move counters and the weaker rule are deleted, and their unit test is replaced by one of logged moves. In a test with a drain, the check fails without one node's log.

## Changes from 46b43f9 to 183dd03

A fourth model, which wrote none of the changes, compared each changed test with its predecessor.

| Test | Strictness |
|---|---|
| At most 48 handshakes at once | Replaced with its design. The successor limits the rate to 12 a second, also after failures and a new credential. Nothing limits the number at once any more. |
| A call does not wait for handshakes; the receive buffer; the etcd records; the load tests | Stricter |
| The history checker and its scenarios | Stricter. The assertion of no untraced blocks is gone, because each is now a violation. |
| `index_memory` | 400 bytes instead of 420, but 384 KiB of queue no longer count. By the figures above (404 and 393), it is stricter by 9 bytes. |
| The watchdog | A changed requirement: each request restarts the 5 s. A thread that takes requests but never runs its timers no longer counts as stuck. |
| `check_upgrade.py` | Stricter for new clients. **Less strict in one point:** the new checker judges the old clients, and their hits under another epoch than the put's are excused. |
| Replay's late calls | As strict. Those without a core are counted in addition, not subtracted. |
| The soak's faults, the scheduler's model, the stall sampler | As strict |

A fifth model read the same changes against a434820. It accepted `index_memory` and the logged moves. **Two tests remain less strict than that release's:**

- `check_upgrade.py` accepts any untraced hit in the joint history, also an old client's hit on a new client's put. Only new clients' hits on their own puts are held to the epoch rule.
- The tests at low load allow twice the control's p99 instead of 1.5 times, judge from 300 s of 600, and run the ring of 48 only among the ignored tests.
