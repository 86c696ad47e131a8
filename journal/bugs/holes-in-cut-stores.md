# A cut store's prefix was a ninth of what the link carried

`calls_that_the_engines_link_cuts_deliver_a_prefix_of_what_it_carried` failed once in CI: one store, 249 carried blocks, a prefix of 27. The measurement kept no reasons, so the cause of that run
is not known. It now lists each block's result. Four causes of such a result were found.

| Cause | Evidence | Change |
|---|---|---|
| The restore that verifies a store met a silence of 200 ms | With a paused node: 227 blocks committed, 234 carried, and a prefix of 42 that ended with `node_stalled` | The measurement's clients have a long `stall_timeout`. It measures the order on the link, and a read of 1 s [cannot wait](../stall-wait.md). |
| The peak rate counted a burst of commit replies as if the link had carried them at once | Within one event, the rate rose from 4 to 41 MB/s on a link of 9.5 MB/s, and the window granted the whole chain | A burst on one connection counts over the time before it |
| A lost upload or commit was final, and the store continued behind the hole | Simulated: a prefix of 2 of 147 committed blocks. No disturbed run showed it, because a store alone detects no stall. | The block is reserved again before later ones |
| One delayed reply becomes the window's round trip or node delay, and a new client's small uploads look like 5 to 10 needed streams | Windows of 60 to 80 blocks instead of 12 | [Fixed later](late-reply-inflates-the-window.md) |

The first guess was the third cause.

A lost commit may have been executed. It is repeated only on its node, because an outcome names one node for each block, and its status stays `unknown` unless the repetition commits.

## Failures under disturbance

Each cell has 8 runs of 12 cases, and gives the failed runs and cases. The first three disturbances ran at once on three cores, each a SIGSTOP of 50 to 350 ms every 0.3 to 1.2 s.

| Disturbance | Before | With the first and third change | With all three |
|---|---|---|---|
| One node stops | 7, 18 | 4, 7 | 3, 3 |
| The clients stop | 4, 5 | 4, 5 | 4, 5 |
| All processes stop | 3, 6 | 7, 10 | 4, 4 |
| Six busy loops on the run's only core | 5, 7 | 4, 6 | 1, 1 |
| Failed cases with one call, of all four | 3 | 7 | 0 |

One measurement in 30 still fails under these disturbances. The test therefore takes the median of three, each with new clients, and keeps its limit.

## The open cause in the simulation

`cut_store_keeps_its_prefix_after_its_first_reply_was_delayed_by_100_ms` was an expected failure. A client stores 128 blocks of 10 MiB over 6.25 Gbit/s with a timeout of 1 s, and is paused once.
The first row and the two rows of 100 ms are the test. No breaker opens in the rows with a short prefix. The window itself was not recorded.

| Pause | Prefix over committed blocks |
|---|---|
| None | 1.00 |
| 100 ms, beginning 200 ms after the start | 1.00 |
| 100 ms, before the first reply | 0.23 (14 of 62) |
| 300 ms, before the first reply | 0.12 (6 of 51), and 0.14 for a client that has stored before |

A node's pause of 300 ms at the start gave 0.71 in the worst of four nodes, with blocks of 40 KiB over 80 Mbit/s. The test has neither that case nor a restore.
