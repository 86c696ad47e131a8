# One request's overflow stores NaN under a shared prefix

Found by an independent tester (a model), on real vLLM servers. It is a remainder of [NaN in a reused page](reused-page-nan.md).

- **Symptom.** A token after a shared prefix overflowed float16. Another engine loaded the prefix and gave a wrong answer, for 5 of 5 prompts with each connector.
- **Cause.** Inferred, without reading the kernel: attention multiplies masked values by 0, so infinity becomes NaN in earlier tokens of the same tile.
  A tile can cross a block boundary. Only the SGLang back end checked its stores.
- **Fix.** Every adapter checks the bytes of a store with `crates/kvfence-python/src/finite.rs`. The tier reads only the state in a row, each part with its own dtype.
  The LMCache connector puts the dtype into each key, because the plugin sees only bytes. `REQUEST_RULES_VERSION` is 4, so earlier blocks miss.
  The engines' own caches, including LMCache's L1, keep such state as they do without kvfence.
- **Test.** `test_finite.py`, `test_vllm_finite.py`, `test_only_the_finite_chunks_of_a_batch_are_stored` and `test_non_finite_state_is_not_stored` in `python/tests/adapters`.
  The random state of the vLLM tests is now finite, including the simulation's wrong state, which the check would otherwise hide.
- **Cost.** One more read of each stored byte. On one core of a shared machine, a bfloat16 block takes 0.18 ms at 2 MiB and 3.1 ms at 32 MiB.
  The tier reads in the scheduler's thread, and the direct connector in the worker's thread or, with staging, in its copy thread.
  The direct connector, SGLang and transformers also drop the finite blocks of such a store. The LMCache plugin and connector must both be upgraded, or every batch misses.
