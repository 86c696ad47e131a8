# `save_pretrained` disabled a `PrefixCache`

Found by an independent tester (a model). After `model.save_pretrained()`, each `prefill` raised `ValueError`.

**Cause.** That method writes the class name and the name of the parameters' dtype into the model's configuration, and the adapter compares every field.

**Fix.** The comparison omits `architectures` and `auto_map`, which only select a class at load time. It accepts that one other value of `dtype`.

**Test.** `test_saving_the_model_is_no_change`.

**Cost.** None. The identity is unchanged.
