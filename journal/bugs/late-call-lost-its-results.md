# A call whose threads ran late lost its hits and commits

- **Found by** an independent tester (a model).
- **Symptom.** After a stop of 100 ms around their deadline, half of 160 calls named no node. Restores lost all verified hits, and stores reported acknowledged commits as `unknown`.
- **Cause.** If the state machine does not end a call within 20 ms, the call gets a fallback outcome. Only the state machine knew the blocks' results.
- **Fix.** Each block's node and result are one atomic word in `BlockResults`, which the state machine writes and any thread reads. Both outcomes are built from it.
  A settled block never changes, so a snapshot is correct at any time. An unsettled block of a store is still `unknown`, because its commit may be sent meanwhile.
- **Options.** Counting the 20 ms from the request instead of the deadline would only make the loss rarer, and the call later. A lock around the results would let a preempted thread delay the caller.
- **Tests.** `fallback_outcome_keeps_the_settled_blocks_and_names_each_node`, `fallback_outcome_of_a_call_that_never_started_names_the_owners_if_there_is_a_ring`.
- **Cost.** The dependency `boxcar`, for the list of members. A [burst of long calls](burst-of-calls-ends-late.md) ended about twice as late, until the outcome became lazy.
