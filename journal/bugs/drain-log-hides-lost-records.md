# A drain logged success after it had lost blocks on disk

- **Found by** three independent testers (models).
- **Symptom.** The log said "the drain is complete". 640 of 2,560 blocks were lost at a receiver's disk quota, 984 in a stall of 8 s, and 56 of 1,400 with receivers without a disk.
- **Cause.** The count came from receipts, which only copies in memory keep. The message of a timeout also ignored the declined blocks.
- **Fix.** A record keeps its confirmation. The drain [counts](../moves-with-disks.md#decisions) the unconfirmed copies of both tiers, and those that it has lost to evictions and failed reads.
- **Tests.** `logged_count_of_a_drain_covers_its_losses`, `drain_counts_the_records_that_a_quota_has_refused` and `drain_counts_the_records_whose_reads_have_failed`.
- **Rejected.** A counter of `Declined` would count a block again after each scan, and also after its purge.
- **Cost.** The warnings have one field `lost_count` instead of `declined_count` and `pending_count`.
