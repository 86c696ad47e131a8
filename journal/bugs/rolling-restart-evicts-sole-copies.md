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
  There a restart costs 384 of 768 records. If moves never evict, it costs none, but the same drain before a permanent removal then loses 320 of its 384 blocks, the most recent included, and `drain_displaces_the_oldest_records_of_a_disk_that_has_wrapped` fails.
  The two cases are equal until the node has exited. Only a statement of the operator's intent would separate them, or moving the displaced records to the leaver and back, which writes each block several times.
- **Cost.** Copies of up to half a segment for each one that is freed, within the write limit. An entry in an ordered set for each duplicate.

**Later: reads during the restart.** An independent tester (a model) lost 836 to 900 of 8,928 blocks on disks that were 70% full while a client restored every prompt, and none without the restores.
There were two causes:

- A use cleared `is_moved`, so that a popular block outlasts a permanent removal. Stores then found no moved record to displace. A use now clears it only once `--restart-timeout` has passed since the tier's last move, because until then the sender may return.
- A use of a moved block that the disk had refused or displaced wrote it like a new one, which evicted a sole copy. With only the first fix, the test still lost 28 of 1,200 blocks. A use now causes no first eviction, as a move does not.

The tester's run now loses none, against 835 without the fixes. The tests are `rolling_restart_evicts_no_sole_copy_while_clients_read_all_blocks` and `uses_of_moved_records_evict_no_other_record_while_their_sender_may_return`.
The cost: if a disk first fills within 15 minutes of a join or a permanent removal, it gives up moved blocks that are in use before its own idle ones.
