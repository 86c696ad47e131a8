# vLLM 0.33 does not start with the direct connector

Found by an independent tester (a model), on a real server. No release had the bug.

- **Symptom.** `vllm serve` ended with an `AttributeError` for `manager_config`.
- **Cause.** The [hook for sliding-window models](direct-window-refused.md) recognized vLLM 0.36 by a module that 0.33 also has. The simulation of 0.33 never called that module.
- **Fix.** The hook is installed only in 0.36.0.
- **Test.** `test_older_release_groups_layers_with_the_direct_connector`.
- **Cost.** With `verified_engine_version`, the direct connector refuses a model with only sliding-window layers.
