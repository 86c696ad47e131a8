# A decorated patch keeps a transformers model's identity

Found by an independent tester (a model). With a class's `forward` patched under `@torch.no_grad()`, an unpatched process restored 8 wrong blocks, with a logit error of 5.3.
The tester also found that [the earlier fix](transformers-identity.md) refused `torch.compile(model)`.

**Cause.** The guard read the package of the outermost wrapper only, and did not know the module that `torch.compile` returns.

**Fix.** Every wrapped function must come from an accepted package, and their names are in the identity. A compiled module that calls its child is accepted.
A class's `__call__`, a module's own configuration and its tensor attributes had the same gap, and are now guarded and in the identity too.

**Test.** `test_decorated_patch_of_a_class_is_refused`, `test_forward_of_another_class_changes_the_identity` and `test_compiled_models_share_an_identity`.

**Cost.** Earlier blocks miss.
