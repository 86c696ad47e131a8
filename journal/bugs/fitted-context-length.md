# An engine with a fitted context length shares state with other RoPE factors

Found by a developer (a model), in the review after [the normalization of images](image-normalization.md).

- **Symptom.** A LongRoPE model ran with `--max-model-len -1`, which vLLM lowered from 8192 to 896. An engine with `--max-model-len 896` hit its
  blocks, and generated other tokens for 3 of 3 prompts.
- **Cause.** vLLM builds the model for the full context, and so selects the long factors. It then lowers `max_model_len` to fit the memory.
  The identity read the field after that, and equalled that of an engine with the short factors.
- **Fix.** The load's record keeps the value with which the model was built, and the identity has both. If the full context fits, the engine
  still shares with one that has the default length.
- **Test.** `test_fitted_length_shares_only_with_the_same_rope_factors` in `python/tests/adapters/test_vllm_start.py`.
- **Cost.** For any model, an engine whose length was lowered no longer shares with one that was given that length.
