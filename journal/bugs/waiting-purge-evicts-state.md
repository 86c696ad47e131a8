# A waiting purge empties the engine's own cache

Found by an independent tester (a model). While a purge waited five minutes for lost nodes, 0 of 10 repeated prompts hit in vLLM's prefix cache, with both connectors.
The tester also predicted it for LMCache's L1.

**Cause.** The adapters evict refused state, so that the next request computes state that can be stored. But a waiting purge makes the cluster refuse new state too,
with the same reason.

**Fix.** After a refusal, `OutdatedState` stores a probe: one block of zeros under a random key, with the present as its state time. Refused state is evicted
only if a later probe was accepted. That probe's time is LMCache's cutoff. The cluster alone still decides what is stored.

**Other options,** not built. Waiting for an ordinary store to succeed never ends if all prompts share the refused prefix. Evicting with a backoff still evicts during the purge.
A second refusal reason needs a protocol change, and nodes of 0.4.0 would not send it.

**A fault of the first fix.** LMCache's cutoff advanced only for refused state from after the last probe. An engine that loaded an old chunk just after that probe
never evicted it, because it knows only its own time. `test_vllm_lmcache_purge.py` failed in one of two runs. Each refusal there now starts a probe.

**Test.** `test_state_is_evicted_only_once_the_cluster_accepts_new_state` in `test_vllm_purge.py`, and `test_cutoff_advances_only_once_the_cluster_accepts_new_state` in `test_lmcache_chunk_times.py`.

**Cost.** About one unread block for each vLLM engine and purge, or for each refused store of LMCache, and one refused block for each refused store while a purge waits. An engine answers from purged state until the purge has ended.
