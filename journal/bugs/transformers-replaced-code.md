# Code that is replaced in place keeps a transformers model's identity

Found by a model. After one process had assigned to `forward.__code__`, an unpatched process restored 8 wrong blocks, with a logit error of 6.6.

**Cause.** The guard compared function objects, and the identity had their names. The assignment changes neither.

**Fix.** Both now cover the bytecode and the default arguments of each `forward`, `__call__`, kernel and function attribute, and of the functions that these wrap.

**Test.** `test_code_replaced_in_place_is_guarded_and_in_the_identity` and `test_replaced_default_argument_is_guarded_and_in_the_identity`.

**Cost.** Earlier blocks miss. Python releases with different bytecode share no blocks.
