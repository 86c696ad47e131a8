# A burst of writes evicted a model version in regular use

Found by another independent tester (a model). Two versions were read every 5 s. A burst of writes under one cost the other 69 of its 100 prompts.

**Cause.** Idle times were measured only in inserted bytes, so a higher write rate looked like a longer idle period.

**Fix.** The rule must now also hold on the monotonic clock. A period in which the whole tenant is idle counts for at most 60 s, so that an idle night does not protect a version for days.

**Tests.** `burst_of_writes_abandons_a_version_only_after_four_of_its_idle_durations` and `idle_day_of_the_whole_tenant_protects_a_version_only_for_minutes`.

**Cost.** A version that was used beside its successor goes first only after four of its idle periods have passed, however fast the successor writes.

**Open.** The next tester lost 45 of 66 prompts to a burst under a new or idle version, because only idle periods beside another version are recorded.
Recording all would keep a replaced version longer; that was not tried. Expected failure: `burst_of_a_new_version_does_not_abandon_one_in_regular_use`.
