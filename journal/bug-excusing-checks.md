# Checks excused violations

Found by reading. Five rules were wider than their reasons.

| Rule | Now | Test |
|---|---|---|
| Any thread's wait for a core excused a late call | Only a stop of the process, the caller's wait, or that of a thread that can hold up the call | `only_threads_that_a_call_waits_for_are_sampled` |
| Any silent node excused a duplicate's age | Only a node that has held the earlier copy | `hit_on_a_duplicate_put_after_the_age_of_a_readable_copy_is_a_violation` |
| The upgrade check accepted every untraced hit | Only hits on the old release's puts | `scripts/check_upgrade.py` |
| A frozen clock exempted a simulation run | Only that node, and the ages of the blocks that it has held | `frozen_clock_exempts_only_its_node` |
| Any request reset the watchdog | A thread whose timer has not fired for 30 s is stuck | `thread_that_takes_requests_but_runs_no_timer_is_stuck` |

**Still wider than needed.** A call cannot end during a copy to its buffer, and the history does not say which I/O thread made that copy. So the
wait of any I/O thread counts. The caller's wait counts for the whole call, not only for the part after the deadline.

**Cost.** None on the data path.
