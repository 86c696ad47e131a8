# The direct connector refuses a model with only window layers

Found by an independent tester (a model). `vllm serve` did not start with a `mistral` model that the manual lists.

**Cause.** The connector needs all pages of a prompt. vLLM keeps those of a window layer only if the model also has a full-attention layer.

**Fix.** With this connector, such a model's layers get the full-attention manager too. The kernels still apply the window.

**Test.** `test_direct_connector_accepts_a_model_with_only_window_layers`, and the cases `direct_only_window` of `test_vllm_scheduler.py` and, on a real engine, `test_vllm_models.py`.

**Cost.** Such an engine frees no page before a window. One more wrapped function of vLLM.
