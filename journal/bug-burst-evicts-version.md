# A burst of writes evicted a model version in regular use

Found by another independent tester (a model). Two versions were read every 5 s. A burst of writes under one cost the other 69 of its 100 prompts.

**Cause.** Idle times were measured only in inserted bytes, so a higher write rate looked like a longer idle period.

**Fix.** The rule must now also hold on the monotonic clock. A period in which the whole tenant is idle counts for at most 60 s, so that an idle night does not protect a version for days.

**Tests.** `burst_of_writes_abandons_a_version_only_after_four_of_its_idle_durations` and `idle_day_of_the_whole_tenant_protects_a_version_only_for_minutes`.

**Cost.** A version that was used beside its successor goes first only after four of its idle periods have passed, however fast the successor writes.

## A burst under a new or idle version

The next tester lost 45 of 66 prompts to a burst under a new or idle version.

**Cause.** Only idle periods beside another version were recorded, and a new version reset them.

**Fix.** Each version also records the second-longest recent time between two of its uses, and must be idle for four times that. The longest would let one late request
[keep a replaced version](bug-replaced-version-kept.md).

**Tests.** `burst_of_a_new_version_does_not_abandon_one_in_regular_use`, and `store/tests/versions.rs`, which also fails if the store does not pass its time to the policy.

**Cost.** A replaced version goes first only after four of its regular intervals: 12 s if it was used every 3 s. On a real node with one pass each second,
the second pass of its successor hit 46 of 200 prompts instead of 199, and the third hit all.
