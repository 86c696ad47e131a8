# A malformed `max_load_tokens` ends the engine

Found by an independent tester (a model). One request with `"max_load_tokens": "all"` ended a real server while all rows of the host buffer were pinned.

**Cause.** Such a request bypasses the cache, but the tier still asked whether it should wait for rows, and converted the limit with `int`.

**Fix.** The limit's one parser ignores what is no count, as vLLM does, and a bypassing request never waits for rows.

**Test.** `test_malformed_limit_is_answered_while_all_rows_are_pinned` in `test_vllm_queue.py`.

**Other instances.** `test_vllm_random_requests.py` sends seeded valid and malformed requests to real servers with each connector and without one, and compares the statuses.
It finds this bug in its third round of 60 requests, and nothing in 20 rounds after the fix. A first generator with only 12 documents missed the bug in 20 rounds:
once those were stored, no store pinned rows. It had found nothing in 50 rounds after the fix, nor in 20 with a sliding window.

**Cost.** None.
