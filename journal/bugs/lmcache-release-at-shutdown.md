# An abort directly before an engine's stop left chunks locked

Found by CI: `test_abort_releases_the_locks_of_its_lookup` failed once, with hits from LMCache's L1 7 s after a purge.

**Cause.** The scheduler sent the release of the aborted lookup, and the worker then unregistered over another connection. The server handled the two in the other order,
could no longer resolve the release's keys, and raised. The shutdown did not end that request's lease, because its lookup was gone. The locks stayed for three heartbeats.

**Fix.** The shutdown also ends the lease of each request whose release has no answer yet.

**Test.** `test_stop_ends_the_locks_of_a_failed_release` forces that order, and fails without the fix.

**Cost.** Such a shutdown waits up to 1 s for the server.
