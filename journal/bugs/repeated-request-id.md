# A repeated request id ends a vLLM engine

Found by an independent tester (a model).

- **Symptom.** With `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION`, a caller disconnected during a slow load and retried under the same id. The
  engine ended with `duplicate request id` in 2 of 2 runs.
- **Cause.** vLLM keeps an aborted request until its load ends. Only the LMCache connector refused the variable.
- **Fix.** All three connectors refuse it, and `serve_if_refused` now applies to that refusal. Delaying the retry would not suffice: vLLM's
  workers and its host buffer also key a finished request's transfers by its id, and vLLM itself has deprecated the variable as unsafe.
- **Test.** `test_request_ids_that_can_repeat_are_refused` in `python/tests/adapters`.
- **Cost.** Such an engine does not start until the variable is unset.
