# New metadata of a Hub blob stops an engine's start

Found by an independent tester (a model). **Open;** no fix was tried. `chmod -R` on the cache, or another process's `force_download`, stopped SGLang.

**Cause.** The [check of the opened files](bug-files-replaced-during-start.md) compares inodes and ctimes, also of immutable blobs. It stays, because it prevents a wrong hit.

**Test.** `test_hub_blob_with_new_metadata_during_the_load_is_accepted` is the expected failure.
