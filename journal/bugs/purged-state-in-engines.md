# An engine stores purged state again

Found by an independent tester (a model). After a purge, one repeated prompt made vLLM store 8 of 8 purged blocks from its own prefix cache, with both connectors.

**Cause.** A store counted from its own start, although its bytes, or the prefix from which they were computed, could be much older.

**Fix.** Every store has the earliest time of the state that it comes from (`KeyChain.with_state_time`).

| Adapter | Where the time is kept | Recovery after a refusal |
|---|---|---|
| vLLM | For each request, page and row of the host buffer | The pages and rows of that time are evicted |
| LMCache | For each page in the engine, and each chunk in the server. The engine cannot know the time of a chunk from L1, so the server lowers a new chunk's time to that of any chunk loaded since. | The server and its engines discard all earlier state |
| SGLang | For each first page in the tree, which outlives all pages behind it | None: the tree cannot drop a subtree, and all ranks would have to agree. `/flush_cache` or an eviction ends it. |
| transformers | In the `Prefill` | The next `prefill` |

Another tester (a model) then passed purged state through a restart of the LMCache server, and through a second L2 adapter. Engine state from before the server
now has an unknown age, and such an adapter is refused.

**Test.** `test_vllm_purge.py`, `test_vllm_lmcache_purge.py`, `test_lmcache.py`, `test_sglang_purge.py` and `test_prefill_from_before_a_purge_is_not_stored` in `python/tests/adapters`.

**Cost.** After a purge, or a restart of all nodes, the first request with an old prefix stores nothing. **SGLang stores no prompt with such a first page until
`/flush_cache`, if that page stays in use**: 0 of 5 prompts after the restart of a cluster's only node. vLLM's scheduler does one assignment for each allocated page, SGLang's hashes one page for
each insertion, and LMCache's sends one more message for each request. None was timed.
