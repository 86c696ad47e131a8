# A request waits one timeout for each stored window

Found by an independent tester (a model).

- **Symptom.** With a slow node, one request waited 16 s.
- **Cause.** After a failed load vLLM tries the previous window, and each load had a new timeout.
- **Fix.** Failed loads count against one timeout of each request that needs their chunks. On a real server the wait was 0.98 s (one run).
  Another tester then saw 2 s, because the host buffer also defers a request for other requests' loads. A request now stops waiting for later loads after one timeout.
- **Test.** `test_vllm_failures.py` in `python/tests/adapters`.
- **Cost.** After a timeout, such a request loads nothing more.
