Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A change of the run length started new maximum ages

Found by a fault script of an independent tester (a model): after a rolling restart with `--run-length 4`, 160 of 320 blocks were hits 2 s after their maximum age,
in 5 of 5 runs. No release has this bug.

**Cause.** 4d16859 removed the blocks whose placement hash the new layout had invalidated. Clients stored them again, and no copy was left whose age they could inherit.

**Fix.** The removal is deleted.

**Test.** `block_keeps_its_age_after_a_change_of_the_run_length`.

**Cost.** The [lost blocks](moves-after-run-length-change.md) that the removal prevented are an open bug again.
