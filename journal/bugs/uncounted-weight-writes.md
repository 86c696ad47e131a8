# A write outside the sample keeps the identity

Found by a model that read the code. A write of one element through `.data` left a transformers model's `PrefixCache` in use.

**Cause.** PyTorch does not count such writes, and the guard compared only 4 KiB of each tensor.

**Fix.** The guard adds all 64-bit words of each tensor into 4,093 sums, on the tensor's device. It detects every change of one word, and misses only changes that cancel
in each sum, such as a swap at a multiple of 32,744 bytes. A vLLM engine with `constant_weights` keeps the sample.

**Test.** `test_guard_detects_each_uncounted_write`, `test_uncounted_write_of_one_element_is_a_change` and `test_direct_write_by_worker_extension_stops_loads_and_stores`.

**Cost.** With SmolLM2-135M on one busy core, a check takes 55 ms instead of 3 ms; a forward pass of one token takes 71 ms (medians of 5). A `prefill` has one or two checks.
vLLM has one in each step with a transfer, if a worker extension, Ray or the caller's process can reach the model. It has not run on a GPU.
