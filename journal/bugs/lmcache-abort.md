# An abort during an LMCache load ends the engine

Found by an independent tester (a model).

- **Symptom.** vLLM's scheduler raised after 5 of 5 aborts.
- **Cause.** LMCache reports the request as sent and as received, and vLLM deletes it at the first report.
- **Fix.** The scheduler's connector passes on only the report of the load. The script now has 0 of 5, with a simulated forward pass.
- **Test.** `test_vllm_lmcache_requests.py` in `python/tests/adapters`.
- **Cost.** Two sets of request ids.
