# A separate quantization file was not bound to vLLM's identity

Found by a model that read the code. Two configurations with different AWQ parameters had the same digest of their settings. No wrong hit was produced on a server.

**Cause.** vLLM's front end reads `quant_config.json` or `quantize_config.json` before it imports the connector, so an [undone mount](files-replaced-during-start.md) at that time left no trace.
torchao's `quantization_config_file` can be outside the model's directory, and only its path was in the identity.

**Fix.** If `config.json` has no quantization, the identity has the numbers and flags of the one in effect. `quantization_config_file` is refused.

**Test.** `test_quantization_file_that_the_front_end_read_is_in_the_identity` and `test_quantization_file_outside_the_model_is_refused`.

**Cost.** The identity of such a model changes once. torchao's settings must be passed as `quantization_config_dict_json`.

## Two bugs of that fix

A model found both by reading vLLM's code. The tests use vLLM's configuration classes, and no server ran.

| Bug | Cause | Test |
|---|---|---|
| Two files gave one digest of the settings. A wrong hit also needs the undone mount, because the digest of the weights covers the file. | Strings, lists and mappings were omitted, such as `modules_to_not_convert`. `modelopt_mixed` reads its file although `config.json` has a quantization. | `test_strings_and_lists_of_a_quantization_file_are_in_the_identity` |
| Engines with online quantization, such as `fp8_per_tensor`, shared no blocks | One of the numbers was `online_quantization_time`, the duration of the load | `test_duration_of_online_quantization_is_not_in_the_identity` |

The identity now has all JSON-like fields, and only of a method that can read a file. Lists of names are sorted, because vLLM builds some from sets (`test_order_of_module_names_is_not_in_the_identity`).
