# The interpreter aborted at exit while a call ran Python code

- **Found by** an independent tester (a model).
- **Symptom.** SIGABRT in 222 of 600 exits, while daemon threads released buffers with a finalizer. A `UserDict` as `extras` did the same.
- **Cause.** As in the [earlier crashes](interpreter-crashes.md), `pthread_exit` unwound into PyO3's `catch_unwind`. The guard covered two functions of Python's C API,
  but any conversion, release or allocation can run Python code.
- **Fix.** The guard belongs to the thread. Its first call registers a cleanup handler, which parks it if the interpreter is finalizing. The handler's buffer is not on the stack, so
  glibc runs it before it unwinds any frame.
- **Options.** A guard at each site was the earlier fix twice, and cannot cover PyO3's own conversions or a garbage collection.
- **Test.** `test_exit_while_a_daemon_thread_runs_python_code_inside_a_call`, with twelve ways into Python code.
- **Cost.** At exit, such a thread is also parked outside a call. Python 3.14 does that to every daemon thread.
