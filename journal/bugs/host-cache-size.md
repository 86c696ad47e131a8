# A stopped process lets the host cache exceed its size

Found by reading, in the review of b38aafd. **Fixed** by [reservations of slots](../host-cache-sharing.md#the-size-limit). On real processes, one client was stopped with the growth lock while one of another tenant filled a cache of 128 MiB.
When the first resumed, the cache exceeded its size in 3 of 12 runs, by up to 12 MiB. A stop of 0.3 s gave no excess in 12 runs.

**Cause.** Waiters ignore the [growth lock](../host-cache-access.md#growth) after 1 s. Its holder later allocates one step from an outdated measurement, and until then the waiters can do so among themselves.
The next round trims the excess. One file has no more slots than fit, so an excess needs two namespaces.

**Failed attempt.** Each process reserved its step with a byte-range lock on the directory, and then measured the files and all reservations again. But a stopped process keeps its reservation,
so the others could not fill the cache, and `reader_that_resumes_after_its_slot_was_replaced_gets_no_further_byte` failed. A process can stop just before its `fallocate`.
The others must then either leave that memory unused for as long as it is stopped, or accept a short excess. The attempt was withdrawn.

**Test.** `process_that_resumes_after_its_measurement_does_not_exceed_the_capacity` and `process_that_resumes_after_its_reservation_does_not_exceed_the_capacity`.
