# A changed transformers model keeps its identity

Found by an independent tester (a model).

- **Symptom.** A patched `forward`, a pruned weight or another kernel selection hit the original's blocks, with logit errors up to 1.57.
- **Cause.** The guard trusted any wrapper of accelerate or `torch.compile`, and omitted shapes, strides, function attributes and kernel flags.
- **Fix.** A wrapper is accepted only if it leads to the class's own `forward`, through device hooks alone. The guard and the identity have the omitted values.
- **Test.** `test_transformers_patches.py` in `python/tests/adapters`.
- **Cost.** Earlier blocks miss. Compiled and eager models share none. The longer check was not timed.
