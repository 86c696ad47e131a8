# After an abort and a purge, LMCache stops storing

Found by an independent tester (a model).

- **Symptom.** One request was aborted during its lookup. After a later purge, 0 of 2,415 new blocks were committed in 40 s.
- **Cause.** LMCache does not release that lookup's locks. The plugin could not delete the outdated chunks, and each lookup hit them and renewed the locks. Each load then made the concurrent stores outdated.
- **Fix.** An outdated chunk that is locked misses, whatever holds the lock. The same script commits 3,911 of 3,921 blocks.
- **Test.** `test_outdated_chunk_misses_while_it_is_locked` in `python/tests/adapters/test_lmcache_locks.py`.
- **Cost.** One more deletion per key in a lookup that includes such a chunk.

The locks still remained for their TTL of 300 s, and those chunks could not be stored again meanwhile.

- **Fix.** The scheduler keeps an aborted request's lookup until its result arrives, releases exactly its hits, and then ends the session. The locks are anonymous counts, so a release without a result could free another reader's memory.
- **Test.** `test_abort_releases_the_locks_of_its_lookup` and `test_abort_before_the_lookup_result_releases_only_its_own_locks`.
- **Cost.** An idle engine runs empty steps until that result arrives.

The locks of an engine that stopped, or whose heartbeat failed, between a lookup and its load still lasted 300 s.
A model that read the code found the reverse too: a load after the TTL released another reader's locks, whose memory LMCache then freed.

- **Cause.** The server does not know whose locks it counts.
- **Fix.** The plugin records the locks of each request, and a load or release can take only those. The scheduler's heartbeat renews a lease on them, and its shutdown ends the lease.
  The server releases the locks of an ended lease at its next lookup or transfer. A later load fails, so the engine computes the chunks. An earlier release's connector gets no leases.
- **Test.** `test_locks_of_a_stopped_engine_are_released`, `test_locks_expire_without_a_heartbeat` and the last three in `test_lmcache_locks.py`.
- **Cost.** One more message for each heartbeat while a lookup is pending, and up to 1 s at shutdown. A killed engine's locks last three heartbeat intervals, 30 s by default.
  A request that waits for over 270 s after its lookup gets no hit.
