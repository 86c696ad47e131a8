# A queue on a client's link looked like an overload

Found by an independent tester (a model), in the [fix of the overload collapse](bug-overload-collapse.md). With a queue of 130 ms on the client's own link, restores of 128 blocks became serial and ended at their deadline with 56.

**Cause.** Late replies alone counted as an overload of the cluster.

**Fix.** The verdict also needs a stall within the last 5 s. Only stalls cause the retries that it prevents.

**Test.** `late_replies_without_a_stall_are_no_overload`.

**Cost.** None measured. On such a link, one stalled node still makes calls serial for 5 s.
