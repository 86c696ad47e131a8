# The host cache's test of a resumed writer failed now and then

**Found by** CI: `writer_that_resumes_after_its_claim_was_reclaimed_changes_nothing` counted 12 of 13 copies. With 24 runs at once on four cores, 36 of 1,500 failed so.

**Cause.** The test stops the writer's process right after its first free slot appears, while the maintenance thread still allocates the other twelve. If that
thread stops between its check and its write of a record, the write arrives after another process's claim. By design, that damages the record, and the slot is erased:
it costs one copy, and neither a wrong hit nor a late erasure. The test is about the writer, and wrongly counted that copy against it.

**Fix.** The writer waits until all slots have memory, and its process does not sweep, so only the insertion resumes. The assertions are unchanged.
No run of 1,500 failed. `state_of_an_earlier_claim_of_the_same_block_makes_a_record_stale` covers the late write of a record.
