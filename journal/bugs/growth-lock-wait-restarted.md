# Each new process waited again for a stopped holder of the growth lock

Found by CI: in the scenario `host-cache`, a tenant had no cached hit beside a paused process.

**Cause.** A process that is stopped with the directory's lock is ignored after 1 s, but each other process counted that second from its own first attempt.
Processes that lived for at most 1 s never created their file. With the lock held from outside, the scenario failed in the same way in 3 of 3 runs.

**Fix.** After 100 ms of waiting, the timeout also counts from the directory's modification time, which the holder has set. The same 3 runs passed. The scenario is unchanged.

**Test.** `new_process_counts_the_timeout_from_the_start_of_the_hold`.

**Cost.** A forward step of the wall clock can end one wait after 100 ms. The process then leaves the usual reserve.
