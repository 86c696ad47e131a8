# When a block counts towards a quota

## Problem

A reservation took its memory and its part of the quota at its grant. Reservations without data could therefore fill a quota and keep other writes out.
Each piece of a store that exceeded the quota, or the memory, also evicted the earlier pieces, without which it is of no use.

## Options

| Option | Verdict |
|---|---|
| The client reserves only just ahead of its uploads | It does not cover another client's idle reservations. |
| Allocate at the grant if the block fits, and otherwise defer | A later write would have to take memory from a reservation without data, so memory would change owners. |
| Every writer allocates at its first byte | A node without memory would refuse blocks only after their upload. |
| A tenant with a quota allocates at the first byte | Chosen. Moved blocks, and the limits on all reservations, are still checked at the grant. |

The price is that a block above the quota is refused after its upload, at its commit. [Partly sent blocks](quota-and-unfinished-writes.md) still hold the quota.

## Keeping the leading blocks

1. A new block evicts a block of its own store call only if that is deeper. Otherwise it is refused. This also applies to the node's memory, but not on a node with a disk, where the victim is on its way to a drive.
2. At a quota, a block takes the memory of a deeper open put of the same call.

The table has the prefix that remained of 64 blocks of 1 MiB, on one node with a quota of 12 and with several connections. The first row had rule 2 already.

| Variant | Prefix |
|---|---|
| Refuse if the victim is an earlier block of the call | 8 |
| Take a deeper one from the front of another queue | 8 or 9 in five runs. A block that is committed late goes to the back of its queue, so a queue is not sorted by position. |
| Take the call's deepest block among the first 128 of each queue | 11 or 12 in five runs. Block 10 evicted block 11 while block 12 was still open. |
| Count open puts in that choice (chosen) | 12 in 25 runs, and in 50 random orders of uploads and commits |

An existing test found a further mistake: the late first byte of a stalled put evicted the copy that had overtaken it. Such a put now takes no memory.

## Limit

A node recognizes a call's blocks by their insertion time, until their first use. A prefix that an earlier call stored is not among them.
[A later rule](bugs/conversation-evicts-its-prefix.md) covers that.
