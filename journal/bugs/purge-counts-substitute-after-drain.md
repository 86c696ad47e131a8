Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A purge counts a block on its owner and on its substitute (open)

Found by an independent tester (a model). After a drain beside a joiner that only one member could reach, a purge of 3,415 blocks reported up to 3,645.

**Cause.** The drain [gives a suspected member's blocks to substitutes too](drain-beside-unusable-member.md). A node omits its copy from
[the count](purge-counts-copies.md) only once the owner has confirmed the block to that node, and this owner takes no offer from a substitute until it knows that it is reachable.

**Rejected fixes.** A substitute that never counts such a copy omits the blocks that the owner lacks. Without the second copy, clients miss the block.
A fix needs a new message that tells the substitute of the owner's receipt.

**Test.** `purge_counts_a_block_once_that_a_drain_gave_to_its_owner_and_a_substitute` is an expected failure.
