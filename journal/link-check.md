# An independent check of the window and of link statements

A model that wrote none of the code tested [the window](chain-order.md) and [the nodes' statements](link-statements.md) on real processes.
Eight nodes and one client host each had a network namespace. The host's link was a token bucket with a queue of 32 MB, and TCP used BBR. Calls had a timeout of 1 s unless stated.
Six cores were shared with other work, at a load average of 40 to 190 on 32 cores. A *share* is the prefix over the bytes that the link carried until the call ended.

## What held

No call was over 50 ms late, none hung, none gave a wrong byte or a false `not_found`, and no byte of a buffer changed after a cancellation.

| Case | Restores | Stores |
|---|---|---|
| One call, blocks of 2, 7, 18 and 40 MiB, 6 Gbit/s, first calls included | 0.96 to 1.00 | 0.97 to 1.00 |
| Sum over 4 or 8 processes, 3 to 40 MiB, 6 or 10 Gbit/s | 0.88 to 0.99, and once 0.71 with 40 MiB | 0.91 to 0.99 |
| Slot rings of 10 MiB blocks, also with a consumer at half of the link's rate | 0.98 to 1.00 | 0.98 to 1.00 |
| vLLM's direct, staged and tier paths (its scheduler with a mocked model), and transformers: 8 MiB, 3 Gbit/s | 0.98 to 1.00 | 0.99 |
| Eight prompts that need 0.7 s, in one process or in eight | Complete | Complete |
| One node is paused, or sends 10 MB/s | Every block before that node's first | Not run |

A new client's first call took as long as with 67673e6 up to a round trip of 1 ms, within the noise. These are its times in ms, in two runs each; a number in parentheses is the prefix of a cut call.

| First call | Round trip | 67673e6 | With the window |
|---|---|---|---|
| Restore of 96 x 2 MiB | 5 ms | 364, 309 | 318, 338 |
| | 20 ms | 453, (12) | 940, 969 |
| Store of 96 x 2 MiB | 5 ms | 370, 312 | 417, 397 |
| | 20 ms | (53), (61) | (49), (77) |
| Restore of 12 x 32 MiB | 5 ms | 666, 633 | 689, 756 |
| Restore of 200 x 128 KiB | 5 ms | 73, 65 | 120, 123 |
| | 20 ms | 311, 352 | 383, 402 |

At 20 ms the second restore of 96 blocks was slow too: 840 and 863 ms, against 408 ms and a cut call. The likely cause is TCP's slow start on each next node, which the simulation lacks.

## Reduced: a short call's wait for a long one on the same node

The window ranked the calls, but a node serves a connection in order, and the window's floor is two runs. A short call therefore waited for a whole run of a long one.
Waiting stores also went by their starts and not by their ranks.

A call now has only what fills the link requested from one node, or two blocks, and stores wait in the window's order. Nine calls of 24 MiB with a timeout of 0.3 s ran beside one of 300 MiB, twice in each direction.
Before, 6 of the 36 were cut, three of them without any block. Now none was in one run, and two restores in another; the cause of those was not isolated. Reordering gets on the node was not built: it would need the client's rank, and would not help across connections.

## Open

Each of the first five is an expected failure in the simulation's `shared_link.rs`.

| Trigger | Effect | Cause |
|---|---|---|
| **Tensor parallelism:** processes on one link each restore a shard, and the deadline cuts them | The engine uses the shortest prefix. Its share is 0.64 with 4 shards and 0.39 with 8 in the simulation. Real restores gave 0.22 to 0.62 with 4 and 0 to 0.11 with 8 (CUBIC: 0.17 to 0.39). After the fix above they gave 0.22 to 0.67, and 0.34 to 0.51. | A process gets a share for each node that sends to it, and a faster one has more nodes in its window. Two that meet on a node halve theirs. |
| Four processes fill one link continuously | In 11 of 96 rounds the sum is under 0.85, at worst 0.52 | A share falls during the call. In one further run, a breaker opened for a healthy node. |
| A timeout shorter than two blocks of another call take on their connection | The call is cut. Real calls of 0.15 to 0.4 s were, beside blocks of 40 MiB on 6 Gbit/s. | Requests are never taken back |
| A client's link is much slower than another host's | 0.31 at worst on 40 Mbit/s, and 0.80 on 4 Gbit/s | Each time the nodes take its rate for their limit, it asks for zeros: 4 MiB, or 50 ms at the limit |
| A new client has a share of 10 Mbit/s | 0.19 in its first call | It assumes 10 MB/s |
| A store runs beside a restore that fills the other direction | 400 MiB that need 0.56 s were cut at 70 to 90% in two runs, and took 0.8 to 0.96 s in a third. 67673e6 gave 100% and 38%. | Probably the replies' wait behind the download. It has no test. |

The fourth row is the fault that the window's entry left unconfirmed. The benchmark showed it again, with 0.48 to 0.94 from the second repeat on. The simulation shows it only beside a faster reader.

Two experiments in the simulation were not kept:

- **No floor in runs.** The shortest shard's share became 0.88 with 4 shards and 0.47 with 8, and no round of four processes fell under 0.95. But a client would then never find that two nodes are faster than one.
  Equal prefixes need the shards to advance together: one node for all shards of a block, or a frontier that a host's processes share.
- **No zeros.** A single client that filled its own link then opened the breaker of a healthy node, and had no hit from then on. So a busy client cannot skip its trial.

## Changed fault tests

| Test | Verdict |
|---|---|
| `ended_store_leaves_the_queues_of_all_nodes_and_other_stores_stay` | Weaker: no store waited in a node's queue any more. `stores_that_wait_for_one_connection_go_by_their_deadlines_and_an_ended_one_leaves` covers that again. |
| `gets_within_a_burst_do_not_make_an_equal_link_look_slow` | Deleted without a replacement. Two tests in `link_monitor.rs` replace it. |
| `nodes_that_carried_their_load_recover_from_a_pause_like_nodes_with_idle_cpus` | It passed by under 0.001. With five paused nodes instead of three it is an expected failure again, with a loss of 0.06 to 0.10 against the unchanged 0.03. |
| `cancelled_get_behind_a_hole...`, `blocks_behind_a_granted_block...` | Same assertions. They have their timeout of 1 s again, with blocks of 1 MiB, which a new client requests at once. |
| `get_behind_the_same_calls_other_gets...` | It now needs one restore without a limited get, and not the first. A split by the window makes a limited get legitimate. |
| `one_client_host_is_served_like_many` | Narrower by design: one host's overload is refused only with a configured rate |
| The benchmark's `calls_that_the_engines_link_cuts...` | New, and it omits the rate and the case that failed. Both are in the table above now. |
| Those of pacing and of the baseline of gets | Their mechanisms are gone, and the replacements check outcomes |
| Those of quotas, of the search and of duplicates | As strict, or stricter |

## The proof on delays of 300 ms

[The proof](bugs/limits-of-failover.md#the-trade-off-at-a-pause-of-300-ms) holds. Both of its runs have a timeout of 1 s and chains of about 100 blocks, so no rule on the timeout or the size separates them.

- The bound of 300 ms is a test's. The manual states the stall timeout of 200 ms, and a measured 258 ms.
- Delays from 200 to 300 ms are not covered. Waiting for them is a choice of `stall_timeout`.
- Waiting for as long as recomputing would take costs at most twice the better choice. It breaks the bound for every long prompt, and the client does not know the engine's speed.
- An engine could have both: it recomputes from the stall on, and restores the rest if the node returns. That is a second call, which the adapters do not make. A second copy of each block would also do, at half of the capacity.
