# A purge counted moved blocks twice

Found by an independent tester (a model). Beside a drain, a purge of 1,600 blocks printed 2,200.

**Cause.** A sender keeps a moved block for 2 s, or until the end of its drain, and both nodes counted it.

**Fix.** The sender marks the block at the receipt, and a purge subtracts the marked ones. The mark ends if the sender keeps the block after all.

**Test.** `purge_counts_each_moved_block_once` in `rebalance/tests/interruptions.rs`.

**Cost.** One entry in a B-tree for each such block. The blocks of an offer whose receipt is still to come, at most 128 for each pull, still count twice.
So do the copies that are left to eviction: those of a substitute, and those that remain after several joins at once.
