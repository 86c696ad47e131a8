# A queue on a client's link looked like an overload

Found by an independent tester (a model), in the [fix of the overload collapse](overload-collapse.md). With a queue of 130 ms on the client's own link, restores of 128 blocks became serial and ended at their deadline with 56.

**Cause.** Late replies alone counted as an overload of the cluster.

**Fix.** The verdict also needs stalls of four different nodes within the last 5 s. Only stalls cause the retries that it prevents, and those of fewer nodes are the retries of any fault.
Two earlier fixes required one stall, and then one that had not ended. Calls on such a link were still serial for 5 s if one node stalled twice or stayed silent.

**Tests.** `late_replies_are_an_overload_only_after_recent_stalls_of_four_nodes`, which replaces the two tests of the earlier rules, and
`long_restore_behind_a_queue_on_the_client_link_is_complete_after_two_stalls`.

**Cost.** In an overload, a client repeats the reads of its first three stalled nodes. On such a link, calls are [still serial](limits-of-failover.md) for up to 5 s after four nodes have stalled.
In four pairs of overload runs with 48 nodes and 200 clients on three cores of a busy machine, neither rule collapsed. In the two pairs whose clients had enough CPU time,
goodput was 8,851 and 6,958 blocks a second, against 9,092 and 9,308 before. The runs already differed before their overload, so that may be noise.
