# The messages of protocol 3, and the simulation's checks

## Problem

Protocol 2 had to share a ring with its predecessor, so each new fact was hidden in an old message. A `Pong` with id 0 was a notice, a reservation id from 2^62 was a capability,
a `Hello` with id 1 marked a node, and weight 0 meant a drain. The [rule of location](block-location.md) and the [control plane](control-plane.md) both needed new fields,
and both empty the cache once, so they share one new version.

## Decisions

| Question | Choice | Other options |
|---|---|---|
| Where is the member revision? | In `RingVersion`, which every reply already had | A second field of the reply would have to be kept consistent with the version at each of its uses. The cost is one to three bytes for each reply. |
| Who decides whether a purge covers earlier state? | The writer, with one pure function on the `LastPurge` in `Reserved` | In protocol 2 the client sent up to 1,024 ring versions after each grant, and the node compared them with delays of 1, 2 or 7 member timeouts. A check at the commit needs no extra message either, but wastes the upload. |
| How does a writer learn older copies' ages? | A request of its own, `GetAges` | The design added ages to `Probed`. Every restore would then carry them, and a probe would have two meanings, because ages include reservations. |
| Does the protocol reserve fields for the disk? | No. Only the purge's hash chain and the handshake's capabilities exist. | Unused fields cannot be tested, and the protocol is not released yet. |
| How are the first members of an order found? | One pass for each group of equal weight and state, with a logarithm only for its best two | Sorting all members costs N logarithms for each key. The owners of a ring of active members are unchanged, which the golden vectors show. |

## What the simulation checks now

It no longer excuses hits after a purge on nodes that a wipe or restore has hidden. An epoch is removed only when its own generation stops listing it, and a hidden one must stop at its outage limit.
Only a node whose clock has stopped is still exempt.

After each event, every copy must be on a candidate of its node's own ring, unless that node's scan is pending. Worlds with over 4,096 blocks are checked once for each ring, because the check reads all copies.
Each `not_found` is compared with the members' stores. The comparison is skipped if a purge, a wipe or a restore fell into the call, or if an epoch outside the ring had a lease during it.

The first 2,000 seeds on the new code had no violation. That said less than it seemed to, because four injected defects went unnoticed too:

| Defect | Why 5,000 seeds missed it | Change |
|---|---|---|
| A node serves after its lease | The end of the lease now drops the blocks as well | The defect skips both |
| Every purge claims that no old node runs | No schedule kept a hidden ring alive beside a new node's purge | A schedule for that |
| A receiver ignores a purge that the sender lacks | A sender that was cut off from its peers made no moves | The sender is paused instead, once it is `Standby` |
| Replies hide the member revision | Running clients learn each ring within milliseconds | Clients are paused while four nodes join |

The last two, and the renewal across a purge, still need 600 to 1,900 seeds, so their schedules are weak.

One defect was dropped: the store ignores the condition on a record that it deletes. A remover deletes only after the lease has ended, and no heartbeat renews an ended lease any more.
That reasoning was wrong: [the review](redesign-review.md) showed that the condition matters when a remover's read arrives late, and added a unit test for it.

Two reported violations were faults of the checker. It read a frozen node's clock during the freeze, which revived expired blocks. And it took a lease for a heartbeat's
if a heartbeat had been acknowledged since the previous lease, although that heartbeat had extended nothing.
