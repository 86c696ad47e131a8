# Committed blocks were dropped before their write

- **Found by** independent testers (models), in three forms.
- **Cause.** Eviction took a block that waited for its write whenever the policy had no other victim.

| Symptom | Fix | Test |
|---|---|---|
| A store above the quota lost its deepest block to a leading one that arrived late: 1 of 33. | A put takes a written block of its tenant instead. If there is none, the write pins the block that a quota evicts, as a reader does. | `store_call_above_the_quota_loses_no_committed_block_to_a_leading_one_that_arrives_late`, `write_pins_take_a_quarter_of_the_quota_until_a_write_a_purge_or_a_failure` |
| A store of 0.8 times a quota that was full of reused blocks replaced its own blocks. | [It evicts the others first](conversation-evicts-its-prefix.md). | `store_call_below_a_quota_of_reused_blocks_with_records_loses_no_committed_block` |
| A preload at 2 GB/s was `committed`, and 10 to 17% of it was never written. | Open | `store_calls_that_outrun_the_drive_lose_no_committed_block`, expected to fail |

- **Rejected for the late block.** A refusal loses nothing that is committed, but makes the whole chain useless. Letting the tenant exceed its quota takes the same memory as a pin, but the quota would no longer bound the readable blocks.
- **Cost.** A tenant can hold a quarter more than its quota in pins, for up to 250 ms after their writes. A pinned block is `overloaded` until it is written.

## Why the preload stays open

Once the memory is full of unwritten blocks, a node must drop one, refuse the new one, or wait. The manual promises that a slow drive costs only its own hits, and that stores do not wait for it.
`t8_slow_stalled_or_failing_drive_costs_no_hit_in_memory_and_no_store` checks that with a preload that outruns the drives, so it and the expected failure demand opposite results for the same requests.

| Option | Result |
|---|---|
| Always refuse, or wait | A drive with a hundredth of the stores' rate would leave a hundredth of the new blocks that the node has without a disk. Not built. |
| Refuse while the victim is young | 64 GiB of memory last 32 s at 2 GB/s, so a limit that spares a slow drive's stores would never apply. Not built. |
| Refuse a tenant's put for its own unwritten block, unless it has restored an unwritten block since | Built in the commit "Keep committed blocks until their write, and sole copies through reads in a restart". The expected failure passed, and neither a tenant that reads its new blocks nor another tenant had a refusal. But the test above had a store with 0 of 8 blocks, so it was removed. |

The third option is the one to take if a preload's refusals are ever preferred to that promise.
