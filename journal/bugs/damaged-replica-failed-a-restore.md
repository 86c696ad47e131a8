# Damaged payload from a replica failed a restore

- **Found by** an independent tester (a model).
- **Symptom.** 63 to 277 of 960 restores ended as `checksum_mismatch`, although the first node was healthy.
- **Cause.** A failed request returned to the first node, but a block that failed the final check was settled.
- **Fix.** Any rejection of a replica's block returns to the first node, also one for its lease or epoch.
- **Test.** `block_that_its_replica_damages_comes_from_the_first_node`.
- **Cost.** None.
