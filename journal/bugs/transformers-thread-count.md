# A hit's logits depended on the writer's thread count

Found by an independent tester (a model).

- **Symptom.** With transformers on the CPU, a hit's float32 logits differed from a cold run's by about 1.5e-6, for 8 of 8 prompts, if the writer had 1 PyTorch thread and the reader 7, or 4 and 5.
- **Cause.** The identity omitted the thread count, which changes the rounding of CPU kernels.
- **Fix.** On the CPU, the identity has `torch.get_num_threads()`.
- **Test.** `test_other_thread_count_misses`.
- **Cost.** CPU processes with different thread counts share no blocks. After a change of the count, an existing `PrefixCache` raises `ValueError`.

OpenMP can run [fewer threads than PyTorch reports](openmp-team-size.md).

**Thread pools.** `torch.set_num_threads` does not reach a thread that has already used PyTorch, so a call on that thread raises `ValueError`. That is the documented behavior:
the thread would compute other bytes. `test_pool_thread_hits_once_it_has_the_thread_count_of_the_identity` shows the error and the remedy.
