# A waiting purge of another tenant made a drain lose blocks

**Found by** an independent tester (a model). Two of four members served without the store, so a purge waited for them. A [drain](drain-beside-old-rings.md) then lost 27 of 300 blocks, and took 51 s.

**Cause.** An offer named the sender's last applied purge. A receiver that does not know that position postpones the offer, because it may be from another history of the store.

**Fix.** An overdue drain names the last complete purge, which each member has applied, unless a later one covers a block of the offer. Purges stay exact: the sender has applied that purge too, and the receiver still refuses
each block that any later purge of its own covers. No message changed, and receivers of 0.4.0 need nothing new.

**Still open.** A block that was stored after the waiting purge, in its scope, needs the newer position: with the older one, a receiver that has the purge would refuse it. Its whole offer waits as before, and so do the later ones to that receiver.

**Tests.** `drain_keeps_its_blocks_beside_two_members_that_lack_a_purge_of_other_blocks` and
`overdue_drain_passes_a_waiting_purge_only_with_blocks_that_no_purge_covers`. `overdue_drain_moves_a_block_from_after_a_waiting_purge_of_its_scope` is an expected failure.
