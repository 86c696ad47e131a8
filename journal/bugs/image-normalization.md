# The identity omits the normalization of images

Found by an independent tester (a model). Release 0.4.0 has it too.

- **Symptom.** Two vLLM engines differed in `image_mean` and `image_std` of `preprocessor_config.json`. After a hit with an image, 4 of 4 answers
  were wrong by 0.36 to 0.85, with both connectors.
- **Cause.** vLLM normalizes on the device, so a request carries raw pixels, and their digests were equal. The worker can take the values from
  `ModelConfig.hf_image_processor_config`, which is not a dataclass field, and then never opens the file.
- **Fix.** The identity has the scales and offsets of each loaded `FusedMMInputNorm`. LMCache uses the same function.
- **Options.** Hashing the attribute or the file would separate engines that differ only in an image size, which the keys cover.
- **Other instances,** from [a review](../ignored-settings.md) of the attributes that are not fields, and of the files that models read:
  - vLLM's [fitted context length](fitted-context-length.md).
  - SGLang reads the scale of a Kev checkpoint's LoRA adapter before the load, and merges the adapter with it. The identity now has the scale.
    This was found by reading; no such checkpoint was run.
- **Tests.** `test_image_normalization_is_in_the_identity` and `test_scale_of_a_merged_adapter_is_in_the_identity` in `python/tests/adapters`.
- **Cost.** Engines with different normalizations no longer share text either.
