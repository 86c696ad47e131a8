# Committed blocks were dropped before their write

- **Found by** independent testers (models), in three forms.
- **Cause.** Eviction took a block that waited for its write whenever the policy had no other victim.

| Symptom | Fix | Test |
|---|---|---|
| A preload at 2 GB/s was `committed`, and 10 to 17% of it was never written. | A put is refused if it would evict an unwritten block of its own tenant, unless that tenant has restored an unwritten block since the victim's commit. | `store_calls_that_outrun_the_drive_lose_no_committed_block` |
| A store above the quota lost its deepest block to a leading one that arrived late. | The write pins a block that a quota evicts, as a reader does. The pins take at most a quarter of the tenant's memory. | `store_call_above_the_quota_loses_no_committed_block_to_a_leading_one_that_arrives_late`, `write_pins_take_a_quarter_of_the_quota_until_a_write_a_purge_or_a_failure` |
| A store of 0.8 times a quota that was full of reused blocks replaced its own blocks. | [It evicts the others first](conversation-evicts-its-prefix.md). | `store_call_below_a_quota_of_reused_blocks_with_records_loses_no_committed_block` |

## The conflict

If the memory is full of unwritten blocks, a node must drop one, refuse the new one, or wait. The manual promises that a slow drive costs only its own hits, and that stores do not wait for it.

| Option | Verdict |
|---|---|
| Always refuse, or wait | A drive with a hundredth of the stores' rate would leave a hundredth of the hits that the node has without a disk. |
| Refuse while the victim is under 5 s old | It passes the test, but 64 GiB of memory last 32 s at 2 GB/s, so it would never apply. |
| Refuse the late leading block | Nothing committed is lost, but the whole chain is useless. |
| Let the tenant exceed its quota until the write | The same memory as a pin, but the quota would no longer bound the readable blocks. |
| **Refuse unless the tenant restores unwritten blocks** | A preload, which has no hit to lose, learns what is missing. A tenant that uses its new blocks keeps the hits of a node without a disk: `slow_drive_refuses_no_store_of_a_tenant_that_restores_its_new_blocks`. |

A duplicate put is no evidence of use, because a preload repeats its refused stores. Another tenant's put is never refused for a preload's blocks: `stores_that_outrun_the_drive_refuse_no_store_of_another_tenant`.

## Costs

- A preload that outruns the drive has `out_of_memory` or `quota_exceeded` for its newest blocks, where it used to lose older ones. Its first readers miss those, until one restores an unwritten block.
- A tenant can hold a quarter more than its quota in pins, for up to 250 ms after their writes.
- Blocks are still dropped while their tenant restores unwritten ones, or for another tenant's put. That is the conflict above, and `disk_dropped_blocks_total` counts them.
