Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A drain soon after a join lost all blocks

Found by two independent testers (models). SIGTERM 1 to 3 s after a join lost up to all 840 of the joiner's blocks, and the log said "the drain is complete".

**Cause.** The previous owner still had each block, with its removal pending. It confirmed that copy to the draining joiner, and then removed it by its older ring.

**Fix.** A node never removes a copy that it has confirmed, and removes any other only while the member that took it is its owner. A drain that leaves blocks
behind logs their number, and does not call itself complete.

**Test.** `previous_owner_with_an_old_ring_keeps_the_copies_that_it_confirms_to_a_draining_joiner` and
`receipt_of_a_lost_joiner_removes_no_block_that_its_next_owner_lacks` in `rebalance/tests/interruptions.rs`.

**Cost.** A copy that is kept stays until its eviction.

**Beside the previous release.** The fix is in the previous owner, so a member of that release still removes the copy that it has confirmed, also to an upgraded joiner.
Beside three such members, a stop 1.5 to 1.9 s after `/readyz` lost the joiner's 784 blocks, and one after 4 s lost none. The upgrade guide has that wait.
