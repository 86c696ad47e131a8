# `MultiConnector` ends the server, or fails requests

Found by an independent tester (a model).

- **Symptom.** `vllm serve` ended at its first step. With that logger off, a failed load gave HTTP 500.
- **Cause.** vLLM decodes a child's statistics through its registry, and reads `kv_load_failure_policy` only at the top level.
- **Fix.** The connectors register themselves, and check the top-level policy. Both scripts pass on real servers, without NIXL.
- **Test.** `test_vllm_failures.py` in `python/tests/adapters`.
- **Cost.** An engine with the policy only in the child does not start.
