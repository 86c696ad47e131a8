# Copies from the host cache ignored the chain's order, and blocked other calls

- **Found by** two independent testers (models).
- **Symptom.** A restore that its deadline cut kept 0.03 to 0.11 of the blocks that it had copied. Beside 16 cached restores of 256 MiB, a lookup of 0.1 s timed out in 44 of 45 rounds.
- **Cause.** Each probe's reply spawned all of its copies at once. They ran in the order of the replies, and ahead of the connections' tasks.
- **Fix.** A client has one queue of copies, by deadline and index. A thread takes 2 MiB, also of a larger block, and then serves its sockets. No copy is more than two batches for each thread
  ahead of a block that is not located or still being copied.
- **Test.** `copies_follow_deadlines_and_chains_and_let_other_tasks_run`.

The order alone was not enough on busy cores. A preempted thread held an early block or the first run's probe, while the others copied far ahead and kept the cores.

Median milliseconds of a restore in three alternating runs, with four nodes on the client's four cores, beside compilers:

| | Before | Order only | With the limit |
|---|---|---|---|
| 8 blocks of 16 KiB | 0.13, 0.14, 0.30 | 0.14, 0.20, 0.23 | 0.13, 0.16, 0.26 |
| 2,048 blocks of 16 KiB | 13.3, 14.0, 8.1 | 13.0, 12.7, 8.1 | 12.5, 10.0, 8.6 |
| 8 blocks of 2 MiB | 1.40, 1.75, 0.84 | 1.21, 1.18, 0.97 | 1.09, 1.22, 0.88 |
| 128 blocks of 2 MiB | 14.9, 15.4, 21.1 | 15.9, 14.2, 12.1 | 14.9, 13.9, 10.7 |
| The prefix's share of the copied blocks, at 60% of that time | 0.02, 0.02, 0.01 | 0.44, 0.50, 0.62 | 0.91, 0.89, 0.96 |

**Cost.** None above the noise of these runs. While all copies wait for an earlier block, the threads look again each millisecond.
