# A request reads the state of a replaced LoRA adapter

Found by a model that read the code, and reproduced with vLLM's scheduler and a simulated forward pass. **Not fixed.** Nothing wrong is stored.

**Cause.** vLLM can evict an adapter after a request's load has ended, and reads its files again within the request's first step. If they were replaced, the new
weights continue the old state. vLLM's own prefix cache does the same, with or without kvfence.

| Considered | Why it cannot work, by the source |
|---|---|
| Keep the adapter in memory | vLLM raises when it finds no free slot |
| Give vLLM the old adapter object again | vLLM packs and scales an adapter in place each time that it adds one |
| Check in the scheduler | The scheduler learns of the reload with the step's output, which already has a token |

A worker could still report the loaded pages as invalid in that step. That has not been tried.

**Test.** `test_adapter_replaced_between_the_load_and_the_first_step_reads_no_old_state` is expected to fail.
