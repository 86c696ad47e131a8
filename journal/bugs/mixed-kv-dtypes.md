# FP8 layers beside 16-bit layers stored wrong state

Found by an independent tester (a model) on real vLLM servers, with `--kv-cache-dtype fp8 --kv-cache-dtype-skip-layers 0`. After one request's overflow,
a second engine answered 5 of 5 prompts wrongly through the tier. An earlier direct connector did so even without an overflow.

**Cause.** The 16-bit layer [spreads NaN to earlier tokens](non-finite-state.md). vLLM's FP8 writer converts it to the largest finite value, so the block passes the check.

**Fix.** All three connectors refuse that setting. The overflow itself can be in a partial block, which no store sees.
The tier also refuses a drafter's own `kv_cache_dtype`, which another tester found by reading (`test_uncovered_layers_are_refused`).
A drafter's checkpoint can select FP8 through `kv_cache_scheme` without any setting, so the connectors also compare the dtypes of the layers that vLLM has built.

FP8 attention beside linear attention stays accepted, [except with float16](quantized-activations-hide-nan.md). With Qwen3-Next on the CPU, vLLM aligned the blocks to that kernel's chunks, and 0 of 6 answers after an overflow were wrong.

**Test.** `test_unsafe_setting_is_refused` and `test_uncovered_layers_are_refused`.

**Cost.** Such an engine needs one KV dtype for all attention layers.
