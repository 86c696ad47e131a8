# Inputs within the limits panicked the client

Found by an independent tester (a model), who reproduced the first and the third, and read the second.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One `overloaded` reply to a store of over 4,096 unordered keys restarted the state machine, and failed all calls of the client: 20 of 20 stores | Such a chain listed its runs only up to the horizon, but an overload fails every later block | `Runs` computes an unordered chain's runs, so each block always has one | `overload_fails_an_unordered_store_beyond_its_horizon` |
| A read panicked after nine changes of the ring | The last result named the block's node. A block whose run has no usable target has none. | That result names no node, so the outcome has the owner | `miss_without_a_target_ends_while_the_ring_keeps_changing` |
| `kvfence_client_create` failed in an `atexit` handler | The thread's random generator was already destroyed | A caller's thread asks the kernel, which also ends the mixing with the process id after a fork. The host cache's hash has a fallback. | `client_works_in_an_exit_handler` |

## Why no test had noticed

The client contains a panic: the calls end as `connection_failed`, which a test with faults expects anyway. The simulation runs the state machine
without that guard, so it does fail on a panic, but had no such input.

With `KVFENCE_ABORT_ON_PANIC`, a panic of the state machine or on a thread of the client aborts the process. `.cargo/config.toml` and the Python tests set it, and
child processes inherit it. `debug_assertions` would miss the release builds that the Python tests use, and abort users' debug builds.
`panic_of_a_task_aborts_the_test_process` checks it.

**Cost.** Two system calls for each new client.
