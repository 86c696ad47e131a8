# An added attribute shadowed a parameter unnoticed

Found by an independent tester (a model). After `vars(linear)["weight"] = tensor`, an existing `PrefixCache` stored 4 blocks, and an unchanged model that restored them had a logit error of 0.75.

**Cause.** The check compared only the attributes that existed when the `PrefixCache` was created.

**Fix.** It also compares the names of the attributes that shadow a parameter, a buffer or a child module. Other added attributes remain accepted, because libraries annotate modules.

**Test.** `test_attribute_that_shadows_a_parameter_or_module_is_a_change`.

**Cost.** One dictionary lookup for each tensor and module in each check.
