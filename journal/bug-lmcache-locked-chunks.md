# After an abort and a purge, LMCache stops storing

Found by an independent tester (a model).

- **Symptom.** One request was aborted during its lookup. After a later purge, 0 of 2,415 new blocks were committed in 40 s.
- **Cause.** LMCache does not release that lookup's locks. The plugin could not delete the outdated chunks, and each lookup hit them and renewed the locks. Each load then made the concurrent stores outdated.
- **Fix.** An outdated chunk that is locked misses, whatever holds the lock. The same script commits 3,911 of 3,921 blocks.
- **Test.** `test_outdated_chunk_misses_while_it_is_locked` in `python/tests/adapters/test_lmcache_locks.py`.
- **Cost.** One more deletion per key in a lookup that includes such a chunk.
- **Open.** The locks remain for their TTL of 300 s, and those chunks cannot be stored again meanwhile. Releasing them was not attempted: they are anonymous counts, so a wrong release frees another reader's memory. `test_abort_releases_the_locks_of_its_lookup` is expected to fail.
