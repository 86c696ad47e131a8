# Model files that are replaced during the start

Found by a model that read the code. A renamed directory with a new entry below a sticky directory passed the check, so the digest described other weights.

**Cause.** The only evidence was the status change time. A mount sets none, a new entry hides a rename, and a file server's clock can lag.

**Fix.** vLLM copies its configuration to each worker before the load, and kvfence's marker in it then records the device, inode and ctime of each file. They must be equal after the hash.

The marker covers the draft model too. SGLang imports a back end only after its load, so kvfence installs an SGLang plugin that records the same before it.
On real SGLang servers, a rename between the load and the hash gave a wrong hit of 512 tokens; now the server refuses to start.

A change that is undone before the hash leaves both records equal. For a rename, the record therefore also has the ctime of each directory on the path.
For a mount, a thread polls `/proc/self/mountinfo` and records the time at which each mount point changed. A signal without a visible difference counts as a change of every path.
On real SGLang servers, a mount during the load gave a wrong hit of 512 tokens; now the server refuses to start.

**Still open.** The kernel merges signals. A mount and its unmount stay hidden if both, and a lasting change of another mount, precede the thread's next read.
A rename that is undone also stays hidden in a sticky directory, or above the model's file system, if the directory then gets a new entry.

| Rejected | Why |
|---|---|
| Refuse after any change of the mount table | Each login and container start on the host would stop an engine's start |
| fanotify's mount events | They need Linux 6.15 and `CAP_SYS_ADMIN` |
| A digest of the loaded parameters | Quantization methods move weights out of them |

**Test.** `test_model_directory_that_is_replaced_before_the_hash_is_refused`, `test_draft_model_that_is_replaced_before_the_hash_is_refused`, `test_sglang_plugin.py` and
`test_weight_mounts.py`, which uses real mounts. There, `test_undone_mount_is_detected_if_another_mount_shares_its_signal` is expected to fail.

**Cost.** One `stat` of each file for each copy of the configuration, and one idle thread with two descriptors in each engine process.
An unrelated mount that lasts only milliseconds can stop a start: beside a busy Python thread, 37 of 100 back-to-back mounts were not attributed to their path. SGLang runs no plugin with `--use-ray`, so such a server can attach the back end only after its start.
