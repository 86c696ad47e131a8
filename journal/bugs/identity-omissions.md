# Split GGUF files and SGLang's kernel releases are not in the identity

Found by a model that read the code. Not reproduced on a full engine.

- **Symptom.** Another second file or PyTorch release left the identity unchanged. A tester (a model) also saw that copies of a model's directory shared no SGLang blocks.
- **Cause.** The digest covered one file. SGLang's identity had the directory, but no library release.
- **Fix.** All files and the releases are in the identity. The directory is in neither SGLang's identity nor LMCache's keys.
- **Test.** `test_weight_shards.py`, `test_lmcache.py` and `test_sglang_deployments.py` in `python/tests/adapters`.
- **Cost.** Earlier blocks miss.
