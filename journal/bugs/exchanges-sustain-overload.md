# Progress exchanges and pings sustained a lack of CPU time

- **Found by** measurements of release 0.4.0 at and above its highest load.
- **Symptom.** Just above that load, hits a second fell by up to 40%. At twice the load they fell by 80 to 90%.
- **Cause.** Clients did more work the longer their calls waited: an exchange of progress every 2 ms, and a ping for each reply that was 40 ms above the median.
- **Fix.** The exchanges are a 32nd of the remaining time apart, and the threshold for a late reply grows with the other nodes' queue delay. [The journal](../cpu-overload.md) has the measurements, the costs and the options.
- **Tests.** `step_to_twice_the_capacity_keeps_the_hits_and_adds_little_work_to_each_call` in the simulation, and `reply_is_late_only_beyond_the_spread_of_a_common_queue_delay`.
- **Open.** Just above the capacity, many writes are still refused (`nearly_all_writes_succeed_at_a_tenth_above_the_capacity`).
