# A forced clear of LMCache commits wrong state

Found by an independent tester (a model).

- **Symptom.** A clear with `force` while a node was paused gave a wrong hit on a new engine in 3 of 3 trials.
- **Cause.** `force` frees locked chunks, and the client read the reused memory.
- **Fix.** In a server with the plugin, a clear or deletion skips locked chunks. A copy at the start of a store would not have protected loads. The script now has 0 wrong hits in 3 trials, with a simulated forward pass.
- **Test.** `test_lmcache_locks.py` in `python/tests/adapters`.
- **Cost.** `force` no longer frees a locked chunk.
