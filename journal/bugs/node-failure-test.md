# `test_node_failure_during_load_is_recomputed` fails on a real engine

Found by an independent tester (a model). The test saw 12 hits where it expected 8.

**Cause.** The test was wrong. It paused a node and later killed the same one. After the pause, the engine stored the four recomputed blocks while its client avoided that node, so
they went to a substitute. The load after the kill failed over and found them.

**Fix.** Each fault has its own cluster. The prompt, the timeouts and the assertions are unchanged.

**Test.** All four cases pass on vLLM 0.36 for the CPU (one run). CI has no such build and skips them.

**Cost.** Two more engine starts.
