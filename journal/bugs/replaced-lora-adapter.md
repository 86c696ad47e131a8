# A request reads the state of a replaced LoRA adapter

Found by a model that read the code, and reproduced with vLLM's scheduler and a simulated forward pass. Nothing wrong was stored.

**Cause.** vLLM can evict an adapter after a request's load has ended, and reads its files again within the request's next step. If they were replaced, the new
weights continued the old state. A connector gets the worker's report only after the scheduler has accepted that step's tokens.

**Fix.** With LoRA enabled, the connector reads the report before the scheduler does. It preempts each request whose adapter has changed, discards the output of its steps
in flight, and gives it a new salt, so that it computes all state again. The forward pass still reads the old state, but no token of it leaves the engine.

| Rejected | Why, by the source |
|---|---|
| Keep the adapter in memory | vLLM raises when it finds no free slot |
| Give vLLM the old adapter object again | vLLM packs and scales an adapter in place each time that it adds one |

**Test.** `test_vllm_lora_restarts.py`, with both releases of vLLM's scheduler. It has not run on a full vLLM server.

**Cost.** Each such request computes its prompt again, once.

## Later replacements

Found by an independent tester (a model). All bypassing requests of a name had one salt and were never restarted, so after a second replacement
vLLM's prefix cache gave them the state of the first. With LMCache, where every LoRA request bypasses, one replacement sufficed.

**Fix.** A worker reports each load whose weights differ from the previous load under that id. The scheduler counts these reports. A bypassing request's salt covers the id and
that count, and the request restarts when the count changes. This replaces the random salt of a restart. The LMCache connector installs the same hook.

A request with `load_inplace`, which only the offline API can send, reloads the adapter in every step. Two of them could restart each other forever, so each gets a random salt and no restart.

**Test.** `test_repeated_replacements_output_no_token_from_old_state`, `test_second_replacement_restarts_a_running_request` and `test_replaced_lora_adapter_outputs_no_token_from_old_state`.

**Cost.** A request with `load_inplace` has no hit in vLLM's prefix cache.
