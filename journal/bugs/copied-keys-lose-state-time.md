# A copy of a `KeyChain` lost its state time

Found by an independent tester (a model). After `copy.copy`, `copy.deepcopy` or pickling, keys of `with_state_time` stored purged state again.

**Cause.** All three use `__reduce__`, which omitted the time.

**Fix.** The pickle has the time and the identity of its clock. Another machine cannot convert that time, so it raises `ValueError`.

**Test.** `test_purge_covers_a_later_store_of_earlier_state` in `python/tests/test_write_start.py`.

**Cost.** Pickling keys with a state time reads two files of `/proc`. The previous release cannot load the new pickles of a `KeyChain`.
