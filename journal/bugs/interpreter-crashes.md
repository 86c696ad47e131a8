# The interpreter aborted at exit, hung under gevent, or overflowed its stack

- **Found by** an independent tester (a model).
- **Symptom.** SIGABRT at exit while a daemon thread awaited calls; `Client(...)` never returned under gevent; SIGSEGV with 15,000 waiting streams.
- **Cause.** Finalization ends a daemon thread with `pthread_exit`, which unwound from Python code into Rust. The log thread was a `threading.Thread`, which gevent runs on the calling thread. `SlotRing` recursed once for each call that ended at its submission.
- **Fix.** A thread that unwinds out of `call_function` is parked. The log thread is native. The ring handles ended calls in a loop.
- **Test.** Three tests in `python/tests/test_host_limits.py`.
- **Cost.** The log thread is a foreign thread to `threading`. An independent tester (a model) found that its `join` raised; it now waits.
