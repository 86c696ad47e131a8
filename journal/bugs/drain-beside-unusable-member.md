Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A drain lost the share of a member that clients cannot use

Found by two independent testers (models). Beside a member with a certificate for another name, a drain timed out and lost 344 of 2,000 blocks.
Beside a joiner that one member and no client could reach, 469 of 6,000 reads failed after a drain.

**Cause.** Such a member stays in the ring, and a drain offered each block only to its owner. Clients ask the substitute.

**Fix.** A draining node *suspects* a member after two failed announcements, or if the member's receipt says that it does not know that it is reachable.
It then plans again, and queues that member's blocks for their substitutes too. A substitute passes them on once the owner answers. Both cases now lose no block.
The receipt says so with one more entry in `is_held`, which b38aafd ignores.

The owner keeps its queue, and the drain waits for it, because clients may reach a member that the draining node cannot.
A slow pull raises no suspicion, because extra copies would slow down a saturated link further.

**Test.** `rebalance/tests/substitutes.rs`.

**Cost.** A suspected member's share can be sent and stored twice. Each change of the suspects repeats the scan and the offers, without the payload of held blocks.
A joiner that does not know that it is reachable takes a draining member's blocks up to 3 s later.
