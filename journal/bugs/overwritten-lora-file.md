# A loaded LoRA adapter follows a write to its file

Found by an independent tester (a model).

- **Symptom.** After `cp` over a loaded adapter's file, 3 of 3 hits on a second engine were wrong: by 0.18 to 0.50 with both vLLM connectors,
  and by 1.7 to 2.8 with SGLang. A rename over the file was harmless.
- **Cause.** safetensors returns views of a private mapping, which show later writes. Both engines keep those views, and copy them to a slot
  long after kvfence has hashed the tensors or the file.
- **Fix.** The tensors are copied at the load, before the digest: by `WorkerGuard` in vLLM, and by the plugin in SGLang, because a back end can be
  attached much later. Hashing at each activation would cost every swap of adapters, and still race with the write.
- **Tests.** `test_loaded_adapter_does_not_follow_a_write_to_its_file`, for each engine, in `python/tests/adapters`.
- **Cost.** One copy at each load. An adapter then uses anonymous memory of each rank instead of the shared page cache.
