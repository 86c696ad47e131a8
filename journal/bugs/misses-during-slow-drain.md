Fixed by [the rule of location](../block-location.md#slow-and-paused-nodes). The code that this entry describes is in 78f19f5.

# Readers do not ask a node that drains over a slow link

The wrong reason is fixed. The missing fallback is open.

- **Found by** an independent tester (a model), in a record of calls.
- **Symptom.** Confirmed blocks were `not_found` while their node drained at 25 MB/s. They hit again once they had moved.
- **Cause.** The slow link opens the node's breaker, and `Router::find_route` omits every member whose breaker is open.
  The manual says that a reader asks the previous owner during a drain.
- **Fix of the reason.** Since [failed fallbacks are reported](fallback-failure-as-miss.md), these blocks are `node_suspected`, with the draining node's name.
- **Tests,** in `state/router.rs`. `draining_member_with_a_slow_link_is_a_candidate_or_reported_as_skipped` covers the reason.
  `draining_member_with_a_slow_link_is_a_candidate` is expected to fail.

## Measurements

Four node processes held 400 blocks of 2 MiB, and one drained while one reader restored. Each cell is one run. All blocks hit after each drain.

| Link | Member timeout | Before the fix of the reason | After it |
|---|---|---|---|
| 25 MB/s | 2 s | 94 of 1,033 `not_found` | 92 of 1,036 `node_suspected` |
| 25 MB/s | 6 s | 90 of 1,359 `not_found` | 84 of 1,204 `node_suspected` |
| Unlimited | 2 s | All 312 hit | All 319 hit |

## Failed attempt

A draining member that answers its pings stayed a candidate, except in an overload. Four readers restored half of the blocks, and stored each one that failed.

| Link | Failed restores, without and with the change | Restore p99 | Drain |
|---|---|---|---|
| 25 MB/s, two runs | 52 to 55, 32 to 33 | 5 to 9 ms, 333 to 336 ms | 13 to 14 s, 31 s |
| 15 MB/s | 52, 49 | 8 ms, 334 ms | 16 s, 32 s |
| 6 MB/s | 52, 53 | 5 ms, 17 ms | 29 s, 35 s |

Gets have priority over moves, so the readers took the link from the drain, and the node refused their excess as `overloaded`.
No run lost a block, but a fuller node would reach `--drain-timeout` with fewer blocks moved. The change was dropped.

A second attempt asked that node last, and only if it had never been silent. One reader then had 1,154 hits and no failure at 25 MB/s, against 80 failures without the change.
At 10 MB/s, the same reader delayed the drain beyond its timeout, and 19 of 400 blocks were lost for good. That is worse than a temporary miss, so this change was dropped too.

If reads and moves together exceed what the link carries within the drain timeout, one of them must fail, and a client does not know how much the node has left to move.
A fix needs the node to report that, and can only remove the misses of drains that have time to spare.
