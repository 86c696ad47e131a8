# SGLang exports no client metrics

Found by a model that compared the documents. The runbook expects them on each engine, so `KvfenceClientFailing` could not fire for SGLang.

**Cause.** The back end created no collector.

**Fix.** It creates one, which writes to SGLang's multiprocess directory.

**Test.** `test_client_metrics_reach_the_multiprocess_directory` in `python/tests/adapters/test_sglang_deployments.py`.

**Cost.** One thread in each scheduler, with `--enable-metrics`.
