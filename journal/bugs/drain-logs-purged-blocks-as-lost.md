Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A drain logged purged blocks as lost

Found by an independent tester (a model). Six drains logged 5 to 235 lost blocks, although no tracked chain missed.

**Cause.** The log had the number of declined offers. A receiver also declines a block that has expired or that it has purged before the sender, and each ring change repeats the offers.

**Fix.** The drain counts the blocks that their current owners have declined and that are still readable at its end. A declined block now starts the grace period of 2 s too, in which
the sender applies the purge. A block that a full receiver declines is lost, and still counts.

**Test.** `drain_does_not_count_a_declined_block_as_lost_once_it_is_purged`.

**Cost.** 24 bytes for each declined block during a drain, which can end up to 2 s later.
