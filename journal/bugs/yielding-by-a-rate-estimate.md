# A call with a long timeout yielded too late, or for too long

**Found by** the rule's author (a model), as [two of its limits](../other-processes.md#limits).

**Cause.** A call yielded to other processes while it needed at most an eighth of the link. Its estimate of the link fell as soon as the others began, so one that needed a tenth did not yield. Beside calls that never pause, it
yielded until it needed that eighth, and ended just before its deadline.

**Fix.** Elapsed time bounds it: a call yields only in the first eighth of its timeout, and only while an equal share of the link would complete it. That share uses the client's highest rate since the call began.

The table has the blocks that the others lose in the simulation, beside a restore of 1.5 s with a timeout of 20 s, as means for one seed. The last column is a restore of 60 MiB with 8 s beside four processes that never pause, in three seeds.

| Variant | Four shards start 0.2 s later | One client starts 50 ms earlier | The restore with 8 s |
|---|---|---|---|
| Before | 12.8 | 18.2 | 5.0 to 6.8 s |
| No yielding; equal progress instead | 0.3 | 21.3 | 2.5 to 2.7 s |
| The highest rate alone | 0 | 16.1 | 5.3 to 6.8 s |
| **All** | 0 | 0 | 1.9 to 2.4 s |

Deleting the rule would match plain TCP, but a single client that needs 0.7 of the link would lose a third of its blocks beside any long timeout, which an existing test forbids.

**Tests.** `restores_that_fit_their_timeout_are_complete_beside_a_process_with_little_slack` and `restore_with_a_long_timeout_gets_its_share_beside_processes_that_never_pause`.

**Cost.** After the first eighth of its timeout, a long call no longer yields to calls that begin then.

**Open.** Beside a restore with 5 s that needs 0.3 of the link, one that needs 0.7 loses about a third of its blocks, as before. Four shards lose under one block in a run.
`restore_that_fits_its_timeout_is_complete_beside_a_process_that_needs_a_third_of_the_link` is the expected failure.
