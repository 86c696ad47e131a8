# An LMCache engine with `kv_producer` loads

Suspected by an independent tester (a model), and reproduced with vLLM's scheduler and an LMCache server.

**Cause.** LMCache applies the role only to stores.

**Fix.** The connector starts no lookup for that role.

**Test.** `test_producer_stores_but_does_not_load` in `python/tests/adapters/test_vllm_lmcache.py`.

**Cost.** Such an engine gets no hit from LMCache. Use `kv_both` for that.
