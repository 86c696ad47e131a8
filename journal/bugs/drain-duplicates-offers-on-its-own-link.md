# A drain sent open offers twice over its own full link

**Found by** an independent tester (a model). With 154 MiB to move at 33 to 42 Mbit/s, 3 of 6 drains lost 12 to 33 blocks that would have fit. All 6 timed out and logged 119 lost blocks.

**Cause.** An offer of 128 blocks took over 15 s, so its receiver counted as [slow](drain-keeps-slow-receiver.md), and an idle target got the same blocks. The first receiver continued to pull them.
The guard for a full link needs the link's rate, and a node without `--link-rate` may have no estimate.

**Fix.** The sender measures the bytes of its moves, with a decay of 4 s. It passes an open offer on only while that rate is at most half of its peak in this drain, which shows that the link has room.
Queued copies still change their receiver at any rate, because they are sent once.

**Rejected without a run.** Counting each get as progress would keep the open offer with a receiver that is slow but steady. Small offers would cost every drain round trips.

**Cost.** If the other receivers had too few blocks to double the rate, a slow receiver keeps its open offer.

**Test.** `drain_that_fits_its_own_slow_link_is_complete`.
