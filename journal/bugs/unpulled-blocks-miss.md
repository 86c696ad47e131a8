Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Blocks missed while their owner could not pull them

Found by a developer (a model). Beside a member [without outbound connections](drain-beside-member-without-outbound-connections.md), 68 of 2,000 reads
were `not_found` after a drain, although substitutes held the blocks. The share of a [joiner with wrong TLS settings](one-way-tls-mismatch.md) missed after 60 s in the same way.

**Cause.** Clients reach such an owner, so they ask other members only for 60 s after its join.

**Fix.** After three pulls without an answer from a member that has announced blocks, the node sends its clients the `Pong` of a joiner, and repeats it every 10 s.
At first that ended when the member left. A client that connected after a short drain, before the substitutes announced their copies, still missed them. It now lasts 40 s longer.

**Test.** `fill_notice_is_repeated_until_40_seconds_after_a_stalled_move`.

**Cost.** Each miss on that node takes another request until the repair. An idle connection gets the `Pong` only with its next reply.
