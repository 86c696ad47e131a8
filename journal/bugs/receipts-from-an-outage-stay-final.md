# A drain relied on its receipts from an outage

**Found by** an independent tester (a model), in two forms. A receiver crashed after a drain in an outage, and the store returned in time: 69 of 102 blocks hit, and the log said that the drain was complete.
After two drains in one outage, the log counted up to 601 lost blocks although none was lost.

**Cause.** A complete handover of a leaving node is final, because the node then leaves at once. Without the store it stays for up to 45 s, and its ring shows no change.

**Fix.** Only a handover under the stored state `Standby` is final. When the store confirms that state for an [overdue drain](drain-beside-old-rings.md), the targets version rises, and the node offers each copy again.
A receiver that has a copy answers without a transfer, and the next target replaces one that fails.

**Cost.** One more scan, and one more offer of each copy. If the store returns just before the timeout, the log counts the copies without a second receipt as lost.

**Tests.** `drain_offers_its_blocks_again_after_an_outage_in_which_a_receiver_has_crashed` and `drain_counts_no_lost_block_if_the_targets_change_after_an_outage`.
