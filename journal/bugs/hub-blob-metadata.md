# New metadata of a Hub blob stops an engine's start

Found by an independent tester (a model). `chmod -R` on the cache, or another process's `force_download`, stopped SGLang.

**Cause.** The [check of the opened files](files-replaced-during-start.md) compares inodes and ctimes, also of immutable blobs. It prevented a wrong hit.

| Rejected fix | Why |
|---|---|
| Compare only the path and the size of a Hub blob | Tried. It accepts an engine that loaded a damaged blob before `force_download` repaired it, under the digest of the intact model. `test_hub_blob_that_is_repaired_during_the_load_is_refused` fails with it. |
| Also verify the blob against the digest in its name | That describes the bytes after the repair, not the loaded ones |
| Compare the mtime instead of the ctime | A program can write and then restore the mtime, as `rsync --inplace --times` does |
| Hash each blob when the engine opens it | Each rank would read and hash the whole model once more |

**Fix.** The adapter [hashes through the engine's descriptors](../weight-descriptors.md).

**Test.** `test_hub_blob_with_new_metadata_during_the_load_is_accepted`.
