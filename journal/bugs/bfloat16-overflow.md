# A quantizer hides a bfloat16 overflow

Found by an independent tester (a model) on real vLLM servers: a checkpoint with weights of 1e38 gave 5 of 5 wrong answers. Fixed by the check below, and then by [a bound](../overflow-bound.md).

**Cause.** As [with float16](quantized-activations-hide-nan.md), a later token's infinity spreads to the prefix, and a quantizer makes it finite. The infinity can be in a partial page, which no store reads.

**Attempts.** An experiment ran transformers' Llama and DeepSeek-V3 code on the CPU, with a per-token FP8 quantizer that clamps as vLLM's CUDA kernel does.

| Case | Prefix is finite but wrong | A page shows the overflow |
|---|---|---|
| One weight of 1e38 | Yes | Yes |
| Two weights of 1e19 | Yes | Yes |
| One weight of 1e38, and a KV cache that saturates to FP8 | No | No |
| MLA, with the overflow in `kv_b_proj` | Yes | No |

| Rejected fix | Why |
|---|---|
| Refuse quantized activations | It loses each FP8 checkpoint, online `fp8*`, ModelOpt, MXFP4, NVFP4 and W8A8 INT8. Only 16-bit and weight-only models would remain. |
| Refuse them unless the KV cache is FP8 | It loses the same models with the default `kv_cache_dtype`, and does not cover MLA |
| Limit the magnitude of the weights | Factors multiply, and the scales of each format have other ranges, so no one limit is both a proof and safe for ordinary checkpoints |
| Stop all stores after an overflow | The first prototype. One request with NaN in its media could turn off an engine's stores until its restart. |

**Fix.** With quantized activations, each vLLM worker checks the pages that a forward pass wrote for requests with several tokens (`written_pages.py`), and reports NaN or infinity.
The scheduler then treats all earlier state as after a purge: it drops each store with an earlier state time and evicts its pages. A local hit inherits that time.
LMCache plans a store with its forward pass, so its worker also gives such stores a random salt. The identity of each vLLM engine changed in the same release, so earlier blocks miss.

**Test.** `test_prefix_of_an_overflow_is_not_stored_with_a_quantizer`, `test_local_hit_on_the_prefix_of_an_overflow_is_not_stored_until_it_is_computed_again`,
`test_tier_finds_an_overflow_in_each_group_and_rank` and `test_no_rank_stores_the_prefix_of_an_overflow`. They use vLLM's scheduler with a simulated forward pass.
On real CPU servers with W8A8 INT8, a second tester (a model) got 5 of 5 wrong hits with each connector before the fix, and none with it. It has not run on a GPU.
The tests replace the expected failure that required a refusal of bfloat16.

**Cost.** In each step with a prefill or with draft tokens, the worker reads the new pages once more and waits for the device. Its next step then cannot overlap this one.
On one noisy CPU core, a prefill of 1,030 tokens took 2,047 ms instead of 1,891 ms. The cost on a GPU is unknown. Models without quantized activations are unaffected.

**Left open by this check.** Each case had an expected failure until the bound.

| Case | Why | Test |
|---|---|---|
| MLA or Mamba layers | MLA caches its latent before the projection. Mamba pages are not checked. | `test_quantizer_beside_layers_whose_pages_show_no_overflow_is_refused` |
| LMCache with tensor parallelism | A rank whose own pages are finite stores before the report arrives. A later writer can complete its chunk. | `test_no_rank_stores_the_prefix_of_an_overflow[2]` |
| SGLang | A storage back end has no hook after a forward pass | `test_quantization_that_hides_a_bfloat16_overflow_is_refused` |

A lead from reading, without a test: ROCm's prefill attends to 16-bit keys and values while an FP8 KV cache saturates, so no page would show the overflow.
