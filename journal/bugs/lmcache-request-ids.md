# Equal request ids store state under another prompt's keys

Found by an independent tester (a model).

- **Symptom.** Two engines with one request id behind one LMCache server gave a wrong hit in 3 of 3 trials.
- **Cause.** The server caches hashes by request id, and `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION` lets ids repeat.
- **Fix.** The connector refuses that variable. Ids then differ by vLLM's random suffix of 32 bits.
- **Test.** `test_vllm_lmcache_requests.py` in `python/tests/adapters`.
- **Cost.** Such an engine does not start.
