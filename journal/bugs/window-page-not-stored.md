# A stored window lacks its first page

Suspected by an independent tester (a model), and reproduced with vLLM's scheduler and a simulated forward pass. A prompt of whole chunks read zeros after a hit of the tier.

**Cause.** Such a prompt computes its last token again, so its window starts one token before that of a longer prompt. If `sliding_window - 1` is a multiple of `block_size`,
that is one more page than the chunk filter required. After a local hit, the writer does not have that page.

**Fix.** The filter requires the pages of the whole `sliding_window`.

**Test.** `test_prompt_of_whole_chunks_reads_its_whole_window` in `python/tests/adapters/test_vllm_failures.py`.

**Cost.** With such a window below `block_tokens`, the chunk at the end of a local hit is not stored.
