# A function attribute carried state outside the identity

Found by an independent tester (a model). With `mlp.act_fn = LeakyReLU(slope).forward`, a model with another slope restored the blocks, with a logit error of 0.19.

**Cause.** The identity had the function's name and code, but neither its `__self__` nor the whole of a partial's tensors.

**Fix.** The adapter refuses a method of another object, and a partial with arguments that are not scalars. A second tester hid
the same state behind a decorator, and in the parameters of an unregistered module. Both are refused too.

**Test.** `test_function_attribute_with_state_is_refused`.

**Cost.** Such a model needs a submodule instead, or `verified_model_type`.
