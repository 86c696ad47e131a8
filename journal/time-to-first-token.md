# Time to first token

**Target.** On real vLLM servers under concurrent chat load, kvfence is the fastest shared cache, and within 10% of a hit in the engine's own cache plus the transfer.
[The manual](../docs/engines/performance.md#time-to-first-token) has the load and the result.

**The target is missed.** The tier is 30 to 41% above that bound, and the direct connector 13 to 29%. The direct connector had the lowest mean of the shared caches in all three rounds.
The tier beat LMCache in three and Mooncake Store in two, which 40 requests a round cannot tell from a tie.

## Where the time goes

A trace of the scheduler showed that a hit waits for engine steps rather than for bytes. The transfer takes 1 to 2 ms, and a decode step took 13 to 26 ms in that trace.

| Step of a busy engine | The tier, before | Now |
|---|---|---|
| 1 | The lookup starts just before the step is scheduled | The load into the host buffer starts |
| 2 | The load into the host buffer starts | The copy to the pages |
| 3 | The copy to the pages | The prefill |
| 4 | The prefill | |

The "before" column is read from the code. An idle engine runs empty steps of about 2 ms instead, and one of 5 ms for the copy.

| Option | Finding |
|---|---|
| **Start the lookup in vLLM's input thread, while the previous step runs** | Chosen, for both connectors. It blocks nothing, and also saves the step of a miss. Requests with LoRA or media still look up later, because their keys depend on the scheduler's state. |
| Wait a millisecond for the lookup | Not built. It needs a constant, and a slow node would delay every running request. |
| Load without a lookup | Not built. Each miss would evict rows of the host buffer. |
| vLLM's `sync_load_budget_bytes`, which copies and computes in one step | Not built. It would save another step, but such a load reports no `finished_recving`. The worker fails a load there when the weights have changed, and segments continue there. |

Mean time to first token of the tier in ms, by itself:

| | Before | With the early lookup | Own cache | Mooncake Store | LMCache |
|---|---|---|---|---|---|
| Alternating after 8 requests (published) | 65, 91, 69 | 59, 66, 71 | 44, 49, 49 | 73, 67, 68 | 72, 76, 78 |
| The same, one round of an earlier run | 77 | 73 | Invalid | 64 | 90 |
| Alternating after 48 requests | 61, 92, 69 | 63, 81, 76 | 47, 43, 50 | 67, 71, 73 | 70, 71, 100 |
| SmolLM2-135M, 24 requests at 1 a second, one round | 353 | 368 | 322 | | |

The gain is within the noise: the early lookup was faster in four of these eight pairs, and in three of the four with short batches. It stays because the trace and `test_load_starts_in_the_first_step` show the saved step.
The direct connector was not measured without it.

## Wrong guesses about the measurement

- **SmolLM2-135M as the model.** One core needs 0.3 s for 64 new tokens, which hides the connector, and a round of one system took over a minute. The small model makes the target harder.
- **Whole rounds alternate often enough.** Other load on the machine changed the speed within a minute, so one system's mean varied from 61 to 92 ms.
- **Both references fit one prefix cache.** With short batches, the histories of one evicted those of the other, and the own cache's mean doubled. The shares of computed tokens showed it.

## The peers

| Peer | Finding |
|---|---|
| Mooncake Store 0.3.15, the package without CUDA | Runs unchanged, with the TCP settings of `kvfence-bench compare` |
| LMCache 0.5.7.post1 and 0.5.8 | Neither starts with vLLM 0.36.0: they need `get_kv_cache_spec_kind` and `KVCacheGroup.distinct_specs` |
| LMCache 0.6.0, built from source without GPU extensions | Runs with `use_vmm_api` off. Its two transfer modes were level in a short trial with SmolLM2 (393 and 370 ms with `engine_driven`, 369 and 406 ms with `lmcache_driven`), so the first was measured. |
