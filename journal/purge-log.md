Replaced by [the control plane](control-plane.md). The code that this entry describes is in 78f19f5.

# The purge log and purge counts

## Problem

The log kept the last 32 purges, whoever had applied them. With 60 purges within one heartbeat interval, the node that ran
none of them could not catch up and dropped all its blocks: 330 of another tenant's 1,024. A scenario even asserted
that. A purge with a mistyped tenant also printed the same line as one that removed a million blocks.

## Overflow

Only the last option was built.

| Option | Verdict |
|---|---|
| A longer log | Only moves the limit. |
| One key for each purge | Nodes of 0.1.0 would not see the purges during a rolling upgrade. |
| Merge the purges of one tenant | Does not bound purges of different tenants, and widens a purge of one model version. |
| Append to a full log only after every member has reported its oldest entry | Chosen. The format stays. |

The append is conditional on the log's value, and the members were read together with that value. A member's position
only advances, and a later joiner reads that log or a newer one. So no condition on the members is needed.

A member whose stored position is not in the log blocks the append. Ignoring it looked right, since such a member
must drop its blocks anyway. But a joiner's record carries the position of its previous read, and it may be current.

A waiting purge is better than an immediate refusal: 90 concurrent purges on three of four nodes now all succeed. A paused
member delays them until it resumes or is removed, which each purge had to wait for anyway.

## Counts

The first idea was a field in the member record. postcard ignores trailing bytes, so 0.1.0 would decode it. But its
removal is conditional on the value as it encodes it, so it could never remove such a node, and would retry without a
pause. The counts therefore have their own key, which the heartbeat that reports a purge writes.

An append without a result may have succeeded, and is repeated under a new nonce. The repeat removes nothing, so the purge
sums the counts of all its nonces. Reusing the nonce would let two histories share a position after a restore.
