# Two engines share one host buffer

Found by an independent tester (a model). Two replicas of the tier with one `engine_id` and overlapping starts committed wrong state: a third engine gave 4 of 16 wrong answers.

**Cause.** vLLM opens or creates the buffer by a name from `engine_id`, and the tier assumed that exactly its own processes had mapped it. For the same reason,
a file that was removed after the workers had mapped it gave the scheduler a new buffer, whose zeros it stored.

**Fix.** The name also covers vLLM's `instance_id`, the nanosecond at which the configuration was made, so replicas no longer meet. Safety does not rest on that name:
each worker reports the boot id, device and inode of the files that it has mapped. The scheduler starts only if they equal its own, and if it gets an exclusive lock on the first.
A worker writes only what its scheduler has planned.

**Other options.** A random tag in the buffer proves the same, but writing it would damage a row of an engine that already runs on that buffer.
A random name cannot reach the scheduler in time, because vLLM maps its buffer before the workers' handshake.

**The same kind elsewhere,** by reading. The direct connector has no shared memory. SGLang's pools are anonymous or have a random name. LMCache's workers have random ids, and `--shm-name` is refused.

**Test.** `test_vllm_buffer_ownership.py`. All four cases fail without the fix.

**Cost.** An engine whose buffer is removed during its start stops with an error. The files have another name.
