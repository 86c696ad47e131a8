# An audit request ends a vLLM engine

Found by an independent tester (a model).

- **Symptom.** The operator unloaded a LoRA adapter after its last answer, and deleted its files. The engine ended in 2 of 2 runs.
- **Cause.** The audit request waited in the queue after its caller had finished. The worker read the evicted adapter again, and raised.
  Audit requests also pass no front end, and were greedy, which it forbids with `--return-sampling-mask`.
- **Fix.** Before each step, an audit request with an adapter is aborted if its caller has finished. Aborting it in `request_finished` would
  re-enter vLLM's loop over finishing requests. An audit request now has its caller's validated `temperature`, `top_k` and `watermarking`.
- **Tests.** `test_audit_request_uses_no_adapter_after_its_caller` and its predecessor in `python/tests/adapters/test_vllm_audits.py`.
- **Cost.** The audit of a LoRA request that ends before the audit runs, such as one with a single output token, is `skipped`.
