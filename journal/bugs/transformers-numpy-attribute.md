# A NumPy attribute was outside the identity

Found by an independent tester (a model). After `router.top_k = np.int64(3)`, a new `PrefixCache` restored all 8 blocks of the earlier value, with a logit error of 1.0.

**Cause.** The adapter silently skipped each attribute whose type it did not know.

**Fix.** It covers NumPy values, other numbers, dtypes, enumerations, dictionaries and sets, and refuses any other type in a layer. The dictionaries of the
whole model, such as its device map, stay outside, because they differ between engines that compute the same state.

**Test.** `test_attribute_of_any_accepted_type_is_guarded_and_in_the_identity` and `test_attribute_of_an_unknown_type_is_refused`.

**Cost.** A model with another object on a layer needs `verified_model_type`.
