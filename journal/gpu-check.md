# What has run on a GPU?

Nothing. A check on an H200 was prepared after the staged load stopped using `index_copy_`, but three attempts on one day got no machine.

These remain unverified on CUDA:

- The bytes and the stream order of staged transfers, above all that a load with `torch.use_deterministic_algorithms(True)` undoes none of the engine's concurrent writes.
  On CPU tensors that check lost 0 of 75 writes, which shows nothing about CUDA's kernels.
- The state, logits and time to first token of the transformers adapter.
- The duration and temporary memory of the [overflow bound](overflow-bound.md), and its assumption that an attention kernel stays finite for large finite scores.
  PyTorch's two CPU kernels stayed finite for scores of about 1e24.

## The tests that wait for a GPU

`scripts/test-gpu` covers the first item, and the state and logits of the second. It measures no time and starts no vLLM engine.
Its CUDA branches have never run, so a first failure may be the test's own.

Tests that only skip without a GPU would break unnoticed, so the same bodies run on the CPU. There a thread replaces the engine's stream,
and `mprotect` replaces CUDA's partly mapped address range. The tests of stream order assert that the stream is still busy, instead of a duration.
On the CPU, they detected both defects that were injected into `staging.py`: a transfer that does not wait for its event, and one that waits for later work.
