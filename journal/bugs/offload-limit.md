# `max_offload_tokens` ends an engine with Mamba layers

Found by an independent tester (a model).

- **Symptom.** One request failed vLLM's `assert boundary <= max_boundary`.
- **Cause.** vLLM offers the state at the end of a prompt without applying the limit, and takes 0 for no limit.
- **Fix.** The tier removes states beyond the limit first. A real server now answers the request.
- **Test.** `test_vllm_failures.py` in `python/tests/adapters`.
- **Cost.** One more wrapped method of vLLM.
