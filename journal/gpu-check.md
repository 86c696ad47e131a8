# What has run on a GPU?

Nothing. A check on an H200 was prepared after the staged load stopped using `index_copy_`, but no machine was available.

These remain unverified on CUDA:

- The bytes and the stream order of staged transfers, above all that a load with `torch.use_deterministic_algorithms(True)` undoes none of the engine's concurrent writes.
  On CPU tensors that check lost 0 of 75 writes, which shows nothing about CUDA's kernels.
- The state, logits and time to first token of the transformers adapter.
- The duration and temporary memory of the [overflow bound](overflow-bound.md), and its assumption that an attention kernel stays finite for large finite scores.
  PyTorch's two CPU kernels stayed finite for scores of about 1e24.
