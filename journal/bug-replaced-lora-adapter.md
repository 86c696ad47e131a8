# A request reads the state of a replaced LoRA adapter

Found by a model that read the code, and reproduced with vLLM's scheduler and a simulated forward pass. Nothing wrong was stored.

**Cause.** vLLM can evict an adapter after a request's load has ended, and reads its files again within the request's next step. If they were replaced, the new
weights continued the old state. A connector gets the worker's report only after the scheduler has accepted that step's tokens.

**Fix.** With LoRA enabled, the connector reads the report before the scheduler does. It preempts each request whose adapter has changed, discards the output of its steps
in flight, and gives it a salt of its own, so that it computes all state again. The forward pass still reads the old state, but no token of it leaves the engine.

| Rejected | Why, by the source |
|---|---|
| Keep the adapter in memory | vLLM raises when it finds no free slot |
| Give vLLM the old adapter object again | vLLM packs and scales an adapter in place each time that it adds one |

**Test.** `test_vllm_lora_restarts.py`, with both releases of vLLM's scheduler. It has not run on a full vLLM server.

**Cost.** Each such request computes its prompt again, once.
