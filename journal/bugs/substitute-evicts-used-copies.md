# A substitute evicted first the copies that all clients read there

Found by measuring the cost of faults again. With one slow node of 12, the prefix hit rate stayed at 0.79 to 0.80 against the usual 0.864.
That cost 1,560 to 1,860 GPU seconds in 280 s, where a crash cost about 200. No hit was wrong. 78f19f5 did not have the fault.

**Cause.** A slow node keeps its lease and pulls the substitutes' copies, while clients avoid it. A copy with a receipt was evicted first,
so a full substitute dropped each block seconds after its store. A crashed, paused or cut-off node sends no receipts, and nodes with free memory evict nothing.

**Fix.** Only a copy that was handed over for a join or a drain is evicted first. The eviction policy decides on the others, so they go once nobody reads them.
Sparing a copy only once it has been read again was not built: a prompt that is read every minute would be evicted before that read.

The hit rate in periods of 5 s, from `kvfence-bench links --nodes 6 --divisor 128 --warmup 10s --timeline 60s --fault delay=100ms@5s`, one run each:

| | 0 s | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 78f19f5 | 0.87 | 0.64 | 0.72 | 0.77 | 0.79 | 0.83 | 0.83 | 0.83 | 0.84 | 0.84 | 0.84 | 0.84 |
| Before the fix | 0.87 | 0.65 | 0.73 | 0.77 | 0.79 | 0.83 | 0.72 | 0.58 | 0.64 | 0.66 | 0.65 | 0.68 |
| After it | 0.87 | 0.66 | 0.74 | 0.77 | 0.79 | 0.83 | 0.84 | 0.83 | 0.84 | 0.84 | 0.84 | 0.84 |

**Test.** `copies_that_a_writer_stored_on_a_substitute_are_not_evicted_first`. `copies_of_a_lost_members_blocks_are_no_longer_evicted_first` had asserted the fault.
It now makes its copies by a join, with the same counts.
