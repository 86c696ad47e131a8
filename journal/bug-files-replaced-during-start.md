# Model files that are replaced during the start

Found by a model that read the code. A renamed directory with a new entry below a sticky directory passed the check, so the digest described other weights.

**Cause.** The only evidence was the status change time. A mount sets none, a new entry hides a rename, and a file server's clock can lag.

**Fix.** vLLM copies its configuration to each worker before the load, and kvfence's marker in it then records the device, inode and ctime of each file. They must be equal after the hash.

**Still open** for SGLang, which imports a back end only after its load, and for vLLM's draft model. A digest of the loaded parameters would not close it, because
quantization methods move weights out of them.

**Test.** `test_model_directory_that_is_replaced_before_the_hash_is_refused`, and `test_renamed_directory_with_a_new_entry_is_refused`, whose second case is expected to fail.

**Cost.** One `stat` of each file for each copy of the configuration.
