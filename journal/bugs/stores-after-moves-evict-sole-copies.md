# Stores during a rolling restart evicted sole copies

- **Found by** an independent tester (a model).
- **Symptom.** On three disks that were 70% full, 600 stored blocks cost 1,320 of 8,928. Neither the stores nor the restarts alone cost any.
- **Cause.** A drain filled its receivers to one spare segment. The next stores evicted the oldest records, and after that first eviction moves could evict too.
- **Fix.** An entry is marked as moved until its first use. A tier that has evicted no other record reclaims the newest segment that is sparse without the moved ones, and still refuses moves that need room. The same run now loses none.
- **Test.** `stores_displace_the_last_unused_moved_records_before_the_first_eviction`.
- **Rejected.** A larger margin for stores only moves the threshold, and costs every removal that many blocks.
- **Cost.** After a permanent removal or a join, a disk's first evictions take the unused moved blocks instead of its oldest. A full index, or a budget without room for the copies, still takes the oldest.
