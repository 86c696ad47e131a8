# Small faults of the Python API

Found by an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The second of two concurrent `close()` calls returned while calls still used their buffers | The first had taken the list of calls | Each cancels all calls |
| `SlotRing.submit` after `close()` raised nothing | The ring did not know of it | It shares the client's flag |
| `release([-1])` and `cancel(-1)` raised `OverflowError` | Unsigned parameters | The common conversion, which raises `ValueError` |
| `derive_keys` refused a ctypes array | It is no registered sequence | Any one-dimensional array is iterated |
| The interpreter aborted at exit while a daemon thread derived keys from a sequence written in Python | That code ran without the guard against `pthread_exit` | It runs under the guard |
| By reading: forked children could have the same jitter | They inherit the generator's state | The seed includes the process id |

**Test.** `python/tests/test_client.py`, `test_process.py` and `test_keys.py`. The seed is not observable and has none.

**Cost.** None.
