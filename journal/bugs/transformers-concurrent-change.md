# A change that another thread reverted during a prefill caused wrong hits

Found by an independent tester (a model). During a `prefill`, a second thread held a forward hook, toggled `train()` and `eval()`, or called
the model with `is_causal=False`, for which transformers temporarily writes the configuration. Every process with the unchanged model then
restored wrong blocks, with a logit error of up to 0.65.

**Cause.** The adapter compared the model before and after the forward passes. Hooks, modes and configuration fields have no write counter.

**Fix.** The forward passes run on a private copy of the modules and the configuration that shares the tensors (`module_copy.py`).

- Methods that Hub kernels and accelerate have bound to a module are bound to its copy. The copy does not run global hooks.
- The copy would retain a change that was active during its creation, so the constructor checks it and compares it with the original.
- Each check covers both models, because a forward pass of custom code can replace a buffer or an attribute of the copy.

A count of hook registrations was rejected: it misses modes and the configuration, and a hook on an unrelated model would prevent a store.

**Test.** `test_reverted_change_does_not_affect_the_state`, and the others in `test_transformers_threads.py`.

**Cost.** One check of a model with 135 million parameters takes 74 ms instead of 68 ms on one core. A `PrefixCache` keeps replaced
parameters allocated until it is deleted. The identity is unchanged.

**Two regressions of the fix,** found by another independent tester (a model), and repaired:

- A custom layer that reached its parent through a weak reference or a closure read the original's stale state, and stored wrong blocks.
  A model whose class is outside transformers is no longer copied. `test_custom_layer_reads_the_current_tokens_through_a_weak_reference`.
- Beside `functional_call` on another thread, 24 of 700 copies retained its temporary weights. The constructor now compares the tensors of both
  models, and none of 846 did. `test_change_during_the_copy_is_refused`.

**Left open by the copy**, and [decided later](../prefill-precondition.md):

- A model with custom code is not copied. `test_reverted_change_of_a_custom_model_does_not_affect_the_state`.
- A model with compiled code is not copied. `torch.compile` returns a closure over the original module, and `Module.compile` does not
  record its options, so the copy could not be compiled in the same way. `test_reverted_change_of_a_compiled_model_does_not_affect_the_state`.
- The copy shares the tensors' memory, the classes and PyTorch's process-wide flags. A write through `.data`, a patch of a class or an
  `sdpa_kernel` context that is reverted within one prefill stays undetected. Private weights would double the memory, and the flags have no
  write counter. `test_reverted_change_of_shared_state_does_not_affect_the_state`.
