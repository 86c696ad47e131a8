# An independent check of the adapters' redesigns

**Question.** After [hashing through descriptors](weight-descriptors.md), the [overflow bound](overflow-bound.md) and the lists of harmless variables,
can an engine still get a wrong hit, or be stopped by its surroundings?

**Method.** A model that did not write those changes started `vllm serve` 60 times: vLLM 0.36 on 4 CPU cores, with a release build of protocol 3 and one node.
The models were small and random, with large weights, and SmolLM2-135M from the Hub cache. Each server's log-probabilities had to equal exactly its own
under a new `cache_salt`. No answer differed. The wrong hits below come from reading the engines' source, and their tests are simulated.

## Real servers

| Case | Connectors | Result |
|---|---|---|
| A second server with the same weights | Both | 4 of 4 blocks hit |
| Also with another directory, image tag, process name and `trust_remote_code` | Both | Hit |
| Another model is mounted over the directory between the load and the hash | Both; the tier also with two ranks | The blocks of the loaded model |
| The weights are deleted at that time | Both | Hit |
| They are overwritten in place at that time, and their mtime is restored | Both | `unverified_weights` |
| Two models' shards are renamed over each other every 10 ms | Both | `unverified_weights`, because vLLM opens each shard twice |
| One weight differs, with the eager loader or with `.bin` shards on several threads | Direct | Miss, and a hit with equal weights |
| 12 prompts with one request id and `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION` | Both | 48 of 48 blocks hit in another server |
| FP8 weights | Direct | Within the bound, hit |
| Qwen3-Next with an FP8 KV cache | Tier | Within the bound, hit. With a float16 state, `hidden_overflow`. |
| MLA | Tier | Hit. With FP8 weights, `hidden_overflow`, because the CPU's kernel holds a weight. |
| FP8 weights that overflow | Direct | Outside the bound, and the page check logged the NaN. vLLM failed the request. |
| `serve_if_refused`: MLA on two ranks, two pipeline stages, dummy weights, two API servers, FP8 experts | One each | Serves, with `refused_configuration` |
| The remedies `verified_model_type`, bfloat16, and the tier for MLA and Mamba | One each | The engine starts and stores |

A custom transformers model, and one compiled in each of four ways, stored only with `exclusive_use`, and loaded without it.

## Finds

| Find | Cause | Fix |
|---|---|---|
| SGLang servers with FP8 and with bfloat16 dispatch shared blocks | The pattern for deployment variables matched `MOONCAKE` anywhere, and so `SGLANG_MOONCAKE_EP_BF16_DISPATCH`. `LOG` and `RANK` hid two more kernel variables. | These words count only at the start or the end of a name |
| vLLM engines with different methods of online quantization shared blocks | `compile_factors` omits `VLLM_RELOAD_MODE`. That list describes compiled graphs, not state. | It is in the identity, as is the other kernel variable of that list |
| So did engines with other linear attention kernels | Neither adapter read `FLA_*` | Both do |
| SGLang could hide an overflow without a bound or a refusal | Three variables and two arguments quantize activations, whatever the checkpoint says | They count as a quantizer |
| The load of a model with more shards than free descriptors failed | The adapter holds a descriptor for each file | Above half of the limit it releases all, and reports `unverified_weights` |
| A refusal recommended the tier for layers or a drafter that the tier refuses too | The remedy was constant | It depends on the tier's rules |
| `VLLM_BATCH_INVARIANT=1`, a remedy for FP8 experts, stops a CPU engine | vLLM has no such kernel there | The remedy says that it is for a GPU |

**Wrong guess.** The new lists of harmless names, chosen by name alone, were expected to hold the mistakes. A search for the files that use each name found none
that changes a forward pass. The mistakes were in the two older rules that exempt names in bulk: a pattern, and a list that vLLM keeps for another purpose.

Reading the bound found no accepted layer type that it wrongly covers.

## Not covered

- No real SGLang or LMCache server, and no network file system. For the GPU, see [gpu-check.md](gpu-check.md).
- This build of vLLM runs neither speculative decoding nor prompt embeddings, so their refusals and remedies ran only in the simulation.
- No remedy for FP8 experts worked on the CPU: `fp8_per_channel` has no kernel, and `fp8_per_block` failed in vLLM's kernel for a projection of 4 rows. No control ran without the connector.
- Variables of other libraries, such as cuBLAS, NCCL and FlashAttention, are still outside the identity, and so are FlashInfer's and AITER's own in vLLM. They can change the rounding.
