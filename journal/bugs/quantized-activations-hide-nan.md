# Quantized activations hide NaN from the check of each store

Found by an independent tester (a model) on real vLLM servers. Fixed for float16, and [in part for bfloat16](bfloat16-overflow.md).

**Symptom.** In a W8A8 INT8 checkpoint with 16-bit projections in its first layer, a token after a shared prefix overflowed float16. Another engine loaded
the prefix and answered 5 of 5 prompts wrongly, with each connector. Checkpoints with all layers in INT8 then failed as well: 5 of 5 with static and with per-token scales.

**Cause.** Attention [spreads NaN to earlier tokens](non-finite-state.md), and the next activation quantizer clamps it. The later layers' state is finite but wrong.
vLLM's FP8 quantizer for CUDA clamps with `fminf` and `fmaxf`, which also drop NaN (read, not run).

**Fix.** With float16, the vLLM, LMCache and SGLang adapters accept only quantization methods that are known to keep 16-bit activations. They also refuse an FP8 KV cache
beside Mamba layers, for which no run has shown a wrong hit. The transformers adapter already refused quantized weights, and now refuses every module of `torch.ao`.
`REQUEST_RULES_VERSION` is 5.

**Test.** `test_activation_quantization_that_hides_nan_is_refused`, `test_uncovered_layers_are_refused`, `test_quantization_that_hides_a_float16_overflow_is_refused` and `test_activation_quantizer_is_refused`.

**Cost.** Such an engine needs `dtype` bfloat16. The rule reads the configuration, so it also refuses FP8 with float16 on a device whose kernel keeps 16-bit activations.

**Online quantization with float16** had [escaped the rule](online-quantization-float16.md).
