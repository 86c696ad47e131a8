# A failed LMCache load zeroes another request's pages

Found by an independent tester (a model), with a paused LMCache server. A running request read zeros and stored the result, and a new engine hit 512 wrong tokens.

**Cause.** A load starts at a chunk boundary, so it lists pages of the local hit that it does not write. After a failure LMCache reports all listed pages as invalid.
Since [the connector zeroes pages for every model](reused-page-nan.md), vLLM then zeroes those too. Before, only models with media were affected.

**Fix.** The connector removes the skipped pages from the report.

**Test.** `test_failed_load_keeps_the_pages_of_a_local_hit_within_its_chunk` in `python/tests/adapters/test_vllm_lmcache.py`.

**Cost.** None.
