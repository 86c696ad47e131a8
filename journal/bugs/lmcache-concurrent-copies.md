# A prefetch made an LMCache chunk from before a purge look new

Found by an independent tester (a model) that read the code. With a real node, `kvfence purge` and LMCache's storage manager in a forced order of calls,
state from before the purge was stored after it, and hit. Without the prefetch it was refused.

**Cause.** The plugin keeps one state time for each key, and the last writer set it. An engine's store and each prefetch stage their own copies of a key,
and L1 keeps the first that finishes. Even a prefetch that missed replaced the time of the store's copy.

**Fix.** A key has the earliest time of all its copies. The time is reset only by a reservation for a key of which no L1 has a copy.

**Test.** `test_prefetch_does_not_renew_the_state_time_of_a_concurrent_store`.

**Cost.** One lock for all reservations of a server, and one more encoding of each new key.
