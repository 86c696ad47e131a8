Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Queued age reports were dropped when their receiver began to drain

Found by reading the code (a model). A draining member never got the [reports](duplicate-age.md) that were queued for it, so its duplicates kept their lower age.

**Cause.** The task that reports to a member was keyed by the whole ring entry. A changed weight replaced the task, and the new one had an empty queue.

**Fix.** The task is keyed by the member's epoch. This has no cost.

**Test.** `queued_age_report_reaches_a_member_that_has_started_to_drain`.
