# Python tests raced with SIGSTOP

Found by a developer (a model), by reading the tests.

**Cause.** `os.kill(pid, SIGSTOP)` returns before the process has stopped. The signal wakes one thread, and the others run until that one gets a core.
On busy cores, a node answered 100 of 300 lookups that began after the signal. Eight tests expected no answer. Two of them slept for 50 ms first, and the others did not wait.

**Fix.** `pause_process` waits until every thread of the node has stopped, as `Process::pause` does in Rust. The node then answered 0 of 300 lookups.
The LMCache server is a child of its test, which waits with `waitpid`. No assertion has changed.
