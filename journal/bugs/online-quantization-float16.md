# Online quantization escaped the float16 rule

Found by an independent tester (a model), who started vLLM with float16 and FP8 activations through `--quantization-config`. No wrong hit was produced.

**Cause.** The [rule](quantized-activations-hide-nan.md) read only the checkpoint's `config.json`. It also trusted the names `experts_int8` and `int8_per_channel_weight_only`,
but vLLM's `Int8OnlineMoEMethod` requests INT8 activations for both. `inc` can read `act_bits` from a separate file.

**Fix.** With float16, the adapters refuse those two methods, each overlay other than the unchanged shorthand `nvfp4_weight_only`, and `inc` without fields in `config.json`.
The identity has the dtype, the method and the overlay, so no accepted engine loads the blocks of a refused one.

**Test.** `test_online_quantization_of_activations_is_recognized`, `test_float16_with_an_overlay_that_quantizes_activations_is_refused` and
`test_float16_with_the_weight_only_shorthand_is_accepted_without_an_overlay`. vLLM's configuration classes are real in the last two, and the forward pass is simulated.

**Cost.** Such an engine needs bfloat16, also if its overlay quantizes only weights.
