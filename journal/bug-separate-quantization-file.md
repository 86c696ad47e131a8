# A separate quantization file was not bound to vLLM's identity

Found by a model that read the code. Two configurations with different AWQ parameters had the same digest of their settings. No wrong hit was produced on a server.

**Cause.** vLLM's front end reads `quant_config.json` or `quantize_config.json` before it imports the connector, so an [undone mount](bug-files-replaced-during-start.md) at that time left no trace.
torchao's `quantization_config_file` can be outside the model's directory, and only its path was in the identity.

**Fix.** If `config.json` has no quantization, the identity has the numbers and flags of the one in effect. `quantization_config_file` is refused.

**Test.** `test_quantization_file_that_the_front_end_read_is_in_the_identity` and `test_quantization_file_outside_the_model_is_refused`.

**Cost.** The identity of such a model changes once. torchao's settings must be passed as `quantization_config_dict_json`.
