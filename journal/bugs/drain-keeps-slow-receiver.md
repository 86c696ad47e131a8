# A drain kept a slow receiver beside an idle one

**Found by** an independent tester (a model). The drain timed out with the slow receiver's share, although the second target of those blocks was idle.

**Cause.** Only a failed target was passed.

**Fix.** An [overdue drain](drain-beside-old-rings.md) measures each receiver's receipts. The copies in memory that would miss 80% of the timeout at that rate go to their next target, whenever that has no other copy from memory waiting.
An open offer has no rate, and the receiver may have most of it. It moves once half of the remaining time has passed without a receipt, if [the sender's link has room](drain-duplicates-offers-on-its-own-link.md). Each copy moves once, and none while the drain needs the whole link of the sender.

**Rejected without a run.** Treating the receiver as failed would give a large node's whole share to a small one that is idle only because its own share was small.

**The expected failure was wrong.** It put 200 blocks of 128 KiB into 8 MiB, so 136 were evicted before the drain, and no fix could have passed. It now has enough memory, and asserts that. With the rule turned off it still loses blocks.

**Cost.** The next target later passes those copies on, so they move twice. Up to 128 blocks for each slow receiver are sent twice. Copies that are only on a drive keep their receiver.

**Tests.** `drain_passes_a_receiver_with_a_slow_link_if_another_target_is_idle` and `drain_sends_no_block_twice_while_its_own_link_is_the_limit`.
