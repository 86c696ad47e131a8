# Progress exchanges sustained a lack of CPU time

- **Found by** measurements of release 0.4.0 at and above its highest load.
- **Symptom.** Just above that load, hits a second fell by up to 40%. At twice the load they fell by 20 to 95%.
- **Cause.** The lack of CPU time lowered each client's measured rate, so each call counted as a long transfer and exchanged progress every 2 ms. That took a fifth of the CPU time.
- **Fix.** The exchanges are a 32nd of the remaining time apart. [The journal](../cpu-overload.md) has the measurements, the costs and the options.
- **Test.** `step_to_twice_the_capacity_keeps_the_hits_and_adds_little_work_to_each_call` in the simulation: 1.2 exchanges for each call instead of 13.
- **Open.** Just above the capacity, many writes are still refused (`nearly_all_writes_succeed_at_a_tenth_above_the_capacity`).
