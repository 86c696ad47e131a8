Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A purge counted moved blocks twice

Found by an independent tester (a model). Beside a drain, a purge of 1,600 blocks printed 2,200.

**Cause.** A sender keeps a moved block for 2 s, or until the end of its drain, and both nodes counted it.

**Fix.** The sender marks the block at its owner's receipt, and a purge subtracts the marked ones. The mark ends if the sender becomes the owner, or a later owner declines the block.
At first, copies that are left to eviction had no mark: those of a substitute, and those that remain after several joins at once.

**Test.** `purge_counts_each_moved_block_once`, `purge_counts_a_substitutes_copy_once` and `purge_counts_each_block_once_after_overlapping_joins` in `rebalance/tests/interruptions.rs`.

**Cost.** One entry in a B-tree for each such block. A marked copy does not count even if its owner has since evicted the block.

**Open.** A block with two copies counts twice until the receipt for one of them, which for a substitute takes at least 20 s
(`purge_counts_a_duplicate_once_before_its_substitute_offers_it` is expected to fail). An exact count would need the keys of all purged blocks in one place, and a purge visits no block.
