# Model files that are replaced during the start

The mechanism below has been [replaced by a hash through the engine's descriptors](../weight-descriptors.md), with its tests.

Found by a model that read the code. A renamed directory with a new entry below a sticky directory passed the check, so the digest described other weights.

**Cause.** The only evidence was the status change time. A mount sets none, a new entry hides a rename, and a file server's clock can lag.

**Fix.** vLLM copies its configuration to each worker before the load, and kvfence's marker in it then records the device, inode and ctime of each file. They must be equal after the hash.

The marker covers the draft model too. SGLang imports a back end only after its load, so kvfence installs an SGLang plugin that records the same before it.
On real SGLang servers, a rename between the load and the hash gave a wrong hit of 512 tokens; now the server refuses to start.

A change that is undone before the hash leaves both records equal. For a rename, the record therefore also has the ctime of each directory on the path.

That missed a mount, and a rename in a sticky directory or above the model's file system if the directory then got a new entry. Both gave wrong hits on real servers.
No observation of a path shows what the engine read through it. During the load, `opened_files.py` therefore wraps `open` and records the inode of each descriptor.
Native readers (`safe_open`, Run:ai's streamer and fastsafetensors) get `/proc/self/fd/N` of such a descriptor, or a link to it. The hash checks the inode of each descriptor that it reads, too.
All must agree, for each rank. An engine that opened none of the weight files is refused, so a loader that bypasses the wrappers stops the start.

An independent tester (a model) then got a wrong hit of 512 tokens by mounting another revision of an overlay volume during the load, and the first one again before the hash.
The kernel reused the device number, and both images had the same inode numbers. A file's id now also has its ctime and size, at no further cost. A write-only `open` is not recorded, because a Hub download changes both values after it.
The tests are `test_volume_that_reuses_the_device_and_inode_numbers_is_detected` and `test_hub_download_while_files_are_recorded_is_accepted`.
The same tester found that the two tests with real mounts ran nothing, because their child process had lost its entry point. The parent now requires a line that the scenario's last statement prints.

**Left open by it.** Two images with fixed timestamps can agree in all four values (`test_volume_that_also_has_equal_ctimes_is_detected`, an expected failure with mocked metadata).
A descriptor that stays open until the hash would reserve the device number. That has not been tried: SGLang can attach the back end at any later time, and the volume would be busy until then.

| Rejected | Why |
|---|---|
| A thread that polls `/proc/self/mountinfo` | The first fix, now deleted. The kernel merges signals, so another mount hid an undone one, and [a remount stopped the start](remount-stops-start.md). |
| Refuse after any change of the mount table | Each login and container start on the host would stop an engine's start |
| fanotify's mount events | They need Linux 6.15 and `CAP_SYS_ADMIN` |
| An audit hook | It gets the path but not the descriptor, and cannot be removed |
| A digest of the loaded parameters | Quantization methods move weights out of them |

**Test.** `test_model_directory_that_is_replaced_before_the_hash_is_refused`, `test_draft_model_that_is_replaced_before_the_hash_is_refused`, `test_sglang_plugin.py`,
`test_undone_rename_that_a_new_entry_hides_is_refused` for each engine, and `test_weight_mounts.py`, which uses real mounts and renames.

**Cost.** One `stat` of each file for each copy of the configuration, and one `fstat` for each `open` during the load. The identity changes once if a model's directory has weight files that the engine does not open.
SGLang runs no plugin with `--use-ray`, so such a server can attach the back end only after its start.
With an explicit `disable_hybrid_kv_cache_manager` and without full CUDA graphs, vLLM 0.33 imports the connector only after the load, and is refused. fastsafetensors needs a GPU, and has not run.
