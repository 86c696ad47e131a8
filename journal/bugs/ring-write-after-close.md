# A ring's buffer was written after `close()`

Found by an independent tester (a model), in 25 of 898 closes during a `SlotRing` restore.

**Cause.** The Python client kept its own list of the calls to wait for, and only handles entered it.

**Fix.** The Rust client lists each call where it starts, so `close()` also waits for streams. The Python list is gone.

**Tests.** `test_buffer_is_not_written_after_the_client_is_closed` and `cancellation_of_all_calls_waits_for_the_copy_of_a_running_or_ended_call`.

**Cost.** A stream that `close()` ends now has the reason `cancelled`, as a handle has.
