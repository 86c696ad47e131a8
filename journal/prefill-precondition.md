# What another thread may do during a transformers prefill

**Problem.** [A private copy of the modules](bugs/transformers-concurrent-change.md) left two cases of a change that another thread makes and reverts within one `prefill`.

**A custom or compiled model** cannot be copied. It now stores only with `exclusive_use`. Refusing it would also lose its loads, which no such change affects.

**Memory, classes and process-wide flags** are shared with any copy. No check can detect a reverted change of them:

- In run A, a second thread does nothing. In run B, it doubles a weight through `.data` after the adapter's last read before a forward pass, and halves it before
  the adapter's next read. A write through `.data` increments no version counter that the parameter shares.
- Every read of the adapter returns the same value in both runs, except for the forward pass's result. That result is finite in both, and its correct value is known
  only from another forward pass, during which run B repeats the change.
- So the adapter must either store in both runs, which is wrong in B, or in neither, which disables it for every program.

The same holds for a patch of a class and for `sdpa_kernel`.

| Option | Why not |
|---|---|
| Private weights, and a snapshot of each `forward` | It doubles the memory, and leaves the flags and every function that a `forward` calls |
| Compute twice and compare | It doubles the time, and run B defeats it |
| Run the model in another process | It would exclude the race, but `prefill` would no longer run the caller's model: it needs a second copy of the weights, and must send the state back |
| Require `exclusive_use` for all models | It stops the stores of every existing program, and the statement would be this precondition under another name |

**Decision.** It is a stated precondition of `prefill`. The same race also corrupts the caller's own answer without any cache.
`test_change_of_shared_state_that_outlasts_the_forward_passes_is_refused` covers the changes that can be detected.
