# A rolling restart lost blocks although each node kept its disk

- **Found by** two independent testers (models).
- **Symptom.** Four nodes with disks that were 60% full lost 964 to 1,280 of 4,800 blocks. Three nodes at 70% lost over 2,100 of 8,328.
- **Cause.** A drain copies a disk's blocks to their next targets. Those copies stayed after the node's return, and the log reclaimed its oldest segment, which had sole copies.
- **Fix.** A record whose first target has written the block is a duplicate. Duplicates go first from a full drive, index or quota, and a move [does not cause](../moves-with-disks.md#decisions) a disk's first eviction.
  Both cases now lose no block.
- **Same cause.** The records that a tenant's disk quota had removed kept their space, so its writes displaced another tenant's records from a disk that was 17% full. A segment that is half empty now goes first.
- **Tests.** `rolling_restart_of_full_disks_evicts_no_sole_copy`, and `state/tests/duplicates.rs` of `kvfence-disk`.
- **Wrong guess.** The design expected that the second case cannot pass, because a drain cannot know that its node returns.
- **Remains.** On disks that already evict, a drain displaces the oldest records as stores do, also if its node returns. `restart_beside_disks_that_evict_loses_no_further_block` is expected to fail.
- **Cost.** Copies of up to half a segment for each one that is freed, within the write limit. An entry in an ordered set for each duplicate.

**Open: reads during the restart.** An independent tester (a model) lost 836 to 900 of 8,928 blocks on disks that were 70% full while a client restored every prompt, and none without the restores.
A use clears `is_moved`, so that a popular block outlasts a permanent removal. The next move then evicts a sole copy, and `has_evicted` lets later ones do so too.
The expected failure is `rolling_restart_evicts_no_sole_copy_while_clients_read_all_blocks`.
