# Two scans in the client were quadratic

Found by an independent tester (a model). A `SlotRing` with 30,000 waiting streams ended them in time in only one of three runs. The second scan was found by reading.

**Cause.** Each operation of a ring scanned all streams for expiry, for the next slot and for their end. A store scanned the rest of its chain for each block that an
overloaded node rejected, under the lock that all calls need.

**Fix.** The ring keeps its streams ordered by blocks left and by deadline. A store remembers where its last scan began.

**Test.** `time_of_an_operation_does_not_grow_with_the_waiting_streams` in the client's `streams.rs`, and `rejections_of_a_long_store_take_linear_time` in `large_ring.rs`.

**Cost.** Two tree entries for each waiting stream.
