# A second SIGTERM lost the disk

- **Found by** an independent tester (a model).
- **Symptom.** A second signal during a drain ended the process without a checkpoint, so the next one started empty. An operator sends it to skip a drain of 45 s before a restart.
- **Cause.** The command dropped the node's whole future, and the checkpoint is its last step.
- **Fix.** The signal ends only the drain and the leave. The node stops its heartbeats, ends its epoch and writes the checkpoint, as after a leave that has timed out. Peers remove it like a crashed node, and keep its key. The conditions of an import have not changed.
- **Tests.** `second_signal_during_a_drain_keeps_the_disk`, and `node_imports_its_disk_after_a_second_signal`, which also purges a tenant during the absence.
- **Rejected.** An immediate exit at the third signal: a supervisor that repeats its signal would lose the disk again.
- **Cost.** A node with blocks on disk exits up to 15 s after the second signal, and only SIGKILL is faster. `run_reloadable_node` has a further parameter.
