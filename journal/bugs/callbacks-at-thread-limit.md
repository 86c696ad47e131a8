# Awaited calls hung after the thread limit

- **Found by** an independent tester (a model).
- **Symptom.** After 100 ms at the thread limit, no `await`, `CompletionQueue` or `SlotRing` of the process ended again.
- **Cause.** Callbacks ran on a blocking thread of tokio, which ends when idle and panics if it cannot start. The pool had already counted the thread. The log thread was not started again after a failure either.
- **Fix.** The first callback thread starts with the runtime, where a failure is an error, and stays. Further threads and the log thread are retried.
- **Test.** `test_completion_arrives_at_the_thread_limit` in `python/tests/test_host_limits.py`.
- **Cost.** One idle thread for each runtime.
