# One activation scale for a batch

Found by a model that read the code. Not reproduced, because these kernels need a GPU.

**Cause.** Some FP8 methods scale the activations by their maximum over the whole batch. An outlier in one request then costs the others precision, and a NaN reaches them all.

**Fix.** Such an engine is refused. The vLLM connectors inspect the kernels of the loaded model. SGLang's back end sees only the configuration, and knows those of `fp8`,
compressed-tensors and Quark.

**Test.** `test_only_one_dynamic_activation_scale_for_a_batch_is_refused` and `test_one_activation_scale_for_a_batch_is_refused` in `python/tests/adapters`.

**Cost.** Engines that started before no longer do: FP8 experts with dynamic per-tensor scales, and such linear layers on ROCm, or in vLLM without CUTLASS.
