Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A drain lost the share of a member without outbound connections

An independent tester (a model) suspected it, and a developer (a model) reproduced it. The drain timed out, and 203 of 2,000 reads missed, also after the firewall was repaired.

**Cause.** The receiver opens the connection of a move. This member answered every announcement, so the draining node did not
[suspect it](drain-beside-unusable-member.md), but none of its pulls arrived.

**Fix.** After three pulls without an answer, a node rejects the announcements of that member if it drains. The existing suspicion then copies the blocks to substitutes, which
pass them on after the repair. A timeout on the sender's side would also suspect a receiver that is busy with other drains.

**Test.** `member_without_outbound_connections_gets_its_share_of_a_drain_from_substitutes_after_the_repair` and `drain_makes_no_extra_copy_if_a_member_cannot_connect_for_three_seconds`.

**Cost.** The share can be sent twice after a fault of over 4 s. Both nodes need this release.
