# A malformed `max_load_tokens` ends the engine

Found by an independent tester (a model). One request with `"max_load_tokens": "all"` ended a real server while all rows of the host buffer were pinned.

**Cause.** Such a request bypasses the cache, but the tier still asked whether it should wait for rows, and converted the limit with `int`.

**Fix.** The limit's one parser ignores what is no count, as vLLM does, and a bypassing request never waits for rows.

**Test.** `test_malformed_limit_is_answered_while_all_rows_are_pinned` in `test_vllm_queue.py`.

**Cost.** None.
