# The C library consumed the messages of an application's socket

- **Found by** an independent tester (a model).
- **Symptom.** A daemon freed its client, forked, closed its descriptors and created a client. One of its own sockets lost 10 of 10 messages, in 6 of 6 runs.
- **Cause.** The documented build names the node and the library in one command, so Cargo gave both tokio's `signal` feature. With it, each runtime
  duplicates and drains one process-wide socket by its number. A comment in `Cargo.toml` kept the feature only out of the client's own manifest.
- **Fix.** No crate of the workspace has the feature. The programs use `signal-hook`.
- **Options.** A separate build command would leave `cargo build --workspace` wrong. Tokio cannot start its I/O driver without the signal driver.
- **Tests.** `client_of_a_daemon_reads_none_of_its_other_descriptors`, `no_crate_of_the_workspace_enables_signals_in_tokio`.
- **Cost.** One more dependency of the executable.

## Descriptors that were closed after `close()`

The developer (a model) found this instance of the same kind. The manual tells an application to close its clients before it closes descriptors wholesale, but the client's threads
closed theirs only after `close()` had returned. They could then close a number that the application had reused.

- **Fix.** Each thread that may own descriptors is counted. The close of the process's last client waits for them, at most 1 s, because a name lookup can hang.
- **Tests.** `last_client_has_closed_its_descriptors_when_it_is_freed`, `test_close_of_the_last_client_returns_after_its_descriptors_are_closed`.
- **Not covered.** The thread that follows a token or certificate file opens it for microseconds four times a second, until the Python object is freed.
