# An exit aborted while a daemon thread created the first client

Found by an independent tester (a model). b38aafd has it too.

- **Symptom.** SIGABRT in 82 of 100 exits within 5 ms of the thread's start.
- **Cause.** The extension imported `kvfence._logging` directly. A first import runs Python code, in which a finalizing interpreter ends the thread with
  `pthread_exit`, as in the [earlier crashes](interpreter-crashes.md). The first `await` imported `kvfence._asyncio` in the same way.
- **Fix.** Each import has the guard of `call_function`, which parks the thread. No exit of 300 aborted.
  A first version called `__import__` with one argument, which a second tester (a model) showed to fail with some import hooks.
- **Test.** `test_interpreter_exits_while_a_daemon_thread_imports_a_module`; both cases abort without the fix.
  `test_client_starts_if_an_import_hook_requires_all_arguments`.
- **Cost.** None.
