# A burst of writes evicted a model version in regular use

Found by another independent tester (a model). Two versions were read every 5 s. A burst of writes under one cost the other 69 of its 100 prompts.

**Cause.** Idle times were measured only in inserted bytes, so a higher write rate looked like a longer idle period.

**Fix.** The rule must now also hold on the monotonic clock. A period in which the whole tenant is idle counts for at most 60 s, so that an idle night does not protect a version for days.

**Tests.** `burst_of_writes_abandons_a_version_only_after_four_of_its_idle_durations` and `idle_day_of_the_whole_tenant_protects_a_version_only_for_minutes`.

**Cost.** A version that was used beside its successor goes first only after four of its idle periods have passed, however fast the successor writes.

## A burst under a new or idle version

The next tester lost 45 of 66 prompts to a burst under a new or idle version.

**Cause.** Only idle periods beside another version were recorded, and a new version reset them.

**Reverted attempt.** Each version also recorded the second-longest recent time between two of its uses, and had to be idle for four times that. The longest would let one late request
[keep a replaced version](replaced-version-kept.md). An independent tester (a model) showed that two idle periods of 8 s do the same, even if continuous use follows:
the second pass of the successor had a hit rate of 0.2 instead of 1.0. That history is also that of a version with regular bursts.

**Tests.** `replaced_version_is_abandoned_despite_two_earlier_idle_periods` fails with the attempt. `store/tests/versions.rs` fails if the store does not pass its time to the policy.

**No fix exists:** see [the proof](../version-ambiguity.md).
