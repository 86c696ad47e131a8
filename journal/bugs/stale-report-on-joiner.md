Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A joiner expired young blocks because of a retained age report

Found by an independent tester (a model), as a regression of [the fix for moved duplicates](duplicate-moves-to-reporter.md). A changed maximum age expired 400 blocks, a client stored them again, and a node joined 8 s after the change.
Up to 109 of the new blocks missed.

**Cause.** The receiver of a late report cannot tell exactly when the reported copy expired. It allows a twelfth of the delay for clock drift, and it uses the current maximum age, which may have been raised.
It therefore took a new write for a duplicate.

**Fix.** Before a node sends a retained report, it omits each key that has started a new age in its store. Omitted keys stay omitted for later joiners.
Without that, a second joiner expired 25 of 400 blocks that had moved to the first.

**Tests.** `block_that_is_rewritten_on_the_reporter_keeps_its_age_on_a_joiner`, `block_that_is_omitted_for_one_joiner_is_omitted_for_the_next`, `retained_report_keeps_the_keys_whose_copies_are_unchanged` and
`duplicate_from_before_a_retained_report_expires_on_a_joiner`. On real processes, all 400 blocks were hits after one join and after two, and no duplicate was a late hit.

**Cost.** One index lookup for each retained key and joiner, and a filtered copy of the report while it is retained.

**Open.** If the new write is on another node than the reported copy, as when that copy was on a substitute, the joiner can still expire it. The reporter does not know of that write, and a miss is better than a late hit.
`block_that_is_rewritten_on_another_node_keeps_its_age_on_a_joiner` is the expected failure.
