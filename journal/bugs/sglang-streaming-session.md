# A streaming session ends an SGLang server

Found by an independent tester (a model).

- **Symptom.** The second turn raised in the scheduler.
- **Cause.** With a storage back end, SGLang passes the session's virtual node to its tree.
- **Fix.** The back end refuses `--enable-streaming-session`.
- **Test.** `test_sglang_deployments.py` in `python/tests/adapters`.
- **Cost.** Such a server does not start.
