# Checks excused violations

Found by reading. Five rules were wider than their reasons.

| Rule | Now | Test |
|---|---|---|
| Any thread's wait for a core excused a late call | Only time after the deadline: a stop of the process, the caller's wait, and for an awaited call those of the deadline and callback threads | `waits_of_io_threads_and_waits_before_the_deadline_excuse_no_late_call`, `only_waits_of_the_threads_of_a_call_after_its_deadline_count` |
| Any silent node excused a duplicate's age | Only a node that has held the earlier copy, and not if another one had it throughout the put | `hit_on_a_duplicate_put_after_the_age_of_a_readable_copy_is_a_violation` |
| The upgrade check accepted every untraced hit | Only hits on the puts of a release that records no checksums, which is 0.2.0 | `scripts/check_upgrade.py` |
| A frozen clock exempted a simulation run | Only that node's current and next epoch, and the ages of their blocks | `frozen_clock_exempts_only_its_node`, `frozen_clock_exempts_no_epoch_whose_join_began_later` |
| Any request reset the watchdog | A thread whose timer has not fired for 30 s is stuck | `thread_that_takes_requests_but_runs_no_timer_is_stuck` |

The first fix still subtracted the wait of any I/O thread, and the caller's waits during the whole call. Without both, four scenarios had no late call
on 2 cores with 0, 8 and 24 busy loops. An I/O thread that is [stopped inside a copy](late-calls.md) now fails a scenario, and the message shows its wait.

An independent tester (a model) then read that the second fix was looser for awaited calls: it added the waits of three threads, which can overlap.
Only the longest wait or stop now counts, and never more than under the first fix's rule. `overlapping_waits_count_once_and_completion_threads_alone_excuse_nothing` is the test.

**Still wider than the promises.**

- The kernel counts a wait when it ends, and the last sample precedes the deadline by 5 ms, or more if the sampling thread has no core. A wait that ends after that sample counts in full.
- Histories of earlier releases lack the new records and keep the first fix's rule.
- `replay` labels a late call by the wait of any of the client's threads, but fails on it in either case.
- Only two scenarios check the ages of duplicates.

## A second protection hid the loss of the first

The wall clock limit fences a paused node too, so `node-pause` passed without the check of the lease. `check_mutations.py` now also runs that scenario with
each of the two disabled alone, and requires it to pass. `kvfence-membership/tests/driver.rs` checks that each lease gets its limit.

**Cost.** None on the data path.
