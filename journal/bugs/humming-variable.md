# A variable that quantizes activations escaped the float16 rule

Found by an independent tester (a model), by reading vLLM's source. The kernel needs CUDA, so no wrong hit was produced.

**Cause.** With `VLLM_HUMMING_INPUT_QUANT_CONFIG`, the experts of a weight-only checkpoint quantize their activations, which can [hide NaN](quantized-activations-hide-nan.md).
The rule knew only the variable that this one replaces in vLLM 0.36.

**Fix.** The rule has both. Such an engine is refused with float16, and checks its pages with bfloat16.

**Test.** `test_float16_with_quantized_weights_is_accepted_with_16_bit_activations`.

**Cost.** That of the [page check](bfloat16-overflow.md).
