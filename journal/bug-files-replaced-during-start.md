# Model files that are replaced during the start

Found by a model that read the code. A renamed directory with a new entry below a sticky directory passed the check, so the digest described other weights.

**Cause.** The only evidence was the status change time. A mount sets none, a new entry hides a rename, and a file server's clock can lag.

**Fix.** vLLM copies its configuration to each worker before the load, and kvfence's marker in it then records the device, inode and ctime of each file. They must be equal after the hash.

The marker covers the draft model too. SGLang imports a back end only after its load, so kvfence installs an SGLang plugin that records the same before it.
On real SGLang servers, a rename between the load and the hash gave a wrong hit of 512 tokens; now the server refuses to start.

**Still open** for a change that sets no ctime and is undone before the hash, such as a mount and an unmount during the load. Both records are then equal.
A digest of the loaded parameters would not close it, because quantization methods move weights out of them.

**Test.** `test_model_directory_that_is_replaced_before_the_hash_is_refused`, `test_draft_model_that_is_replaced_before_the_hash_is_refused` and `test_sglang_plugin.py`,
where `test_directory_replaced_and_restored_during_the_load_is_refused` is expected to fail.

**Cost.** One `stat` of each file for each copy of the configuration. SGLang runs no plugin with `--use-ray`, so such a server can attach the back end only after its start.
