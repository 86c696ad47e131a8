# A get waited for the probes of hosts that were cut off

- **Found by** an independent tester (a model), in a check of [an earlier fix](reads-given-up-at-the-limits.md).
- **Symptom.** A healthy client's get that was queued among those of cut-off hosts waited 100 ms for each newer connection.
- **Cause.** A closed link sends one probe in 100 ms, and chose the newest get as the latest proof of reachability. It ignored pings, and probed each connection of a dead host.
- **Fix.** The probe goes to the host with the fewest grants since its last get, ping or acknowledgement, and among those to the one that was heard last. A waiting client pings, so among 64 dead hosts its restore takes 132 ms.
- **Tests.** `restore_that_is_queued_among_those_of_cut_off_hosts_is_complete`, and without pings `get_that_is_queued_among_those_of_cut_off_hosts_is_served`.
- **Rejected.** Doubling the probes in each silent period was not built. A link of 100 kB/s is silent for 640 ms with each large packet, and would queue them all.
- **Cost.** A ping takes the scheduler's lock. A client that never pings still waits 100 ms for each newer dead host.
