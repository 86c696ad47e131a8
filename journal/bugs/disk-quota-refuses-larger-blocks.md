# A disk quota refused large blocks after small ones

- **Found by** an independent tester (a model).
- **Symptom.** At a quota full of blocks of 4 KiB, every second block of 2 MiB was never written.
- **Cause.** An offer removed at most 512 records, and was refused if that made too little room.
- **Fix.** It may remove one more for each sector of its own record.
- **Test.** `a_large_block_at_the_quota_replaces_as_many_small_ones_as_it_needs`.
- **Cost.** A block of 64 MiB can remove 16,896 entries under the store's lock. At the rate of a purge's erasure that is about 8 ms, which was not measured.
