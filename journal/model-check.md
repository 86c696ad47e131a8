# Does a newly accepted model, front end or patch give a wrong hit?

An independent check (a model that wrote none of the code) of the [families](model-families.md), the [segmented loads](tier-row-reservations.md),
the [front ends](vllm-routers.md), the [transformers guard](prefill-precondition.md) and [SGLang's additions](sglang-releases-and-families.md).

## Faults

| Fault | How it showed | Change |
|---|---|---|
| **Wrong hit.** Two transformers processes with the same patch and other settings shared state. | 8 of 8 forms: a `partial`, a callable object, a bound method, a string or a tensor in a closure, a global dictionary, namespace or private number | The identity and each check cover the data of foreign code (`bound_values.py`). |
| **Wrong hit.** A patch that replaces no name shared state with an unpatched process. | 3 of 3: a function mode, a dispatch mode, a `torch.library` kernel | Refused, as hooks are (`interceptors.py`) |
| **Wrong hit, by reading.** Behind the Rust or gRPC front end, a caller's image grid can reach another request. | Isaac's M-RoPE function returned 25 positions for 8 tokens. The GPU runner's staged write has no bound, and the next row is another request's. The write itself was not run. | Refused, apart from the Qwen models whose function raises. The test showed that Qwen3-VL raises only in vLLM 0.36. |
| **Hang.** With the tier, a prompt above the host buffer and half of the device's pages never got its second segment, and blocked the queue. | Once in a random workload, and then not in 300 seeds. vLLM's source gave a case that always hangs. | vLLM admits a load only beside all page reservations, including the request's own. A request without pages now has none. |
| **No store.** SGLang's FP8 pages of DeepSeek-V3.2 and GLM-5 hold scales and bfloat16 values, whose bytes the NaN check read as FP8. | 0 of 8 pages stored | They rely on the overflow bound, as the indexer's do. |

The earlier tests of the segments missed the hang because their prompts took a quarter of the pages, or rarely needed a second segment.

## Options for a patch's data

| Option | Result |
|---|---|
| Permit additions to a patch's containers, so that it can keep a cache or a log | Not built. A new key or list element is also how a setting changes. |
| Put the state of a probe token into the identity | Not built. It would cover files and native kernels, but one token shows neither RoPE nor a mask, and a kernel's rounding could split equal processes. |
| **Any change of the data is a change of the model** | Chosen. A patch that counts its calls now raises. The model's own package is exempt, since the operator verifies it. |

A setting in a file or behind a computed name, and a kernel that C++ code replaces, stay outside. Such patches are [now refused](prefill-precondition.md#patches-are-refused) unless the operator has verified them.

## Checks without a finding

| Subject | Evidence |
|---|---|
| Latents and indexer keys on two ranks. The tier stores only the first rank's. | Real engines give equal logits: DeepSeek-V3 through both connectors, DeepSeek-V4 through the tier. |
| A drafter beside sparse attention | Digests on vLLM's NVIDIA specifications, with the real MTP layers of DeepSeek-V4, GLM-5 and Qwen4, and `ngram` for GLM-5.3-Flash: about 1,150 rejected drafts and 36,000 hit tokens or more for each. A zeroed page of the drafter's indexer fails the GLM-5 and Qwen4 runs. |
| Segments with missing blocks, evicted pages, aborts and preemption; the direct connector with MLA on two stages whose loads fail and end in different steps | No wrong read in random workloads on full, window, chunked, sparse and Mamba layers |
| The Rust front end, which computes the block hashes itself | The real program, with a text model and the direct connector. An engine with the Python front end hit 4 of 4 blocks with the same salt, and none with another or no salt. |
| Equal transformers processes | 27 model types have equal identities under two hash seeds and import orders, with 5.19.0, and with 5.27.1 and `kernels`. `generate` and a loss in between change none. |
| Models for which vLLM turns its prefix cache off, which the direct connector does not require | Read: Unlimited-OCR, the slot models and the bidirectional ones meet another rule (manager, scheduler or `is_causal`). |
| Qwen4's n-grams, the ring buffers, staging's events, omitted settings and variables; SGLang's media masks and pad values | Read only |

No kernel of DeepSeek-V3.2, GLM-5, GLM-5.3-Flash, Kimi Linear, MiniMax-M3 or Qwen4 has run. The MTP drafters of GLM-5.3-Flash and MiniMax-M3 were not built:
vLLM derives them only from a configuration with a vision tower. A drafter's state selects only drafts, which the target verifies.
