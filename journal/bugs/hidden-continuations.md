Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# Confirmed blocks that no reader found

Found by two independent testers (models), in five scripts and a random checker.

## How it showed

After a join, a restart or a pause of 0.5 s, 1 to 2% of the branching prompts ended early in every restore, while each store reported `already_present`.
Of 400 prompts that grew during a join, 44 lost committed blocks. Random joins and drains without any fault shortened 114 chains.

## Cause

A block's placement hash is that of the key at which its store last split. That depends on what the nodes held during the store. The reader derived the same
key from what they hold now. Moves, substitutes' copies and stores of slices make the two differ, and the reader then skipped the block's node.
[An earlier fix](../hidden-blocks.md) removed one trigger, and rejected the complete remedy for its cost.

## Fix

Only one fact survives all of these: the hash belongs to the block's own key or to an earlier key of its run. So before it reports a miss, the reader now probes
the routes of all those keys in parallel (`state/scan.rs`). Following the splits remains the fast path, and no longer decides whether a block is found.
Writers, nodes and the protocol are unchanged, so a new client also finds the blocks that are already hidden.

Letting a block inherit its parent's hash was considered and not built. It would not cover a parent that is in transit or on a substitute.

A related error: a fallback member that had failed counted as asked, so a later key that it owns was `not_found`. That key now gets the member's failure.

## Test

`tools/kvfence-simulation/tests/confirmed_blocks.rs` checks both properties in seeded histories. Both tests failed before the fix.

## Cost

A hit on the fast path, and a miss at the start of a run, cost nothing more. A miss at offset `k` of a run takes one more round trip, with at most `k - 1` probes
without payload: by calculation 2.6 on average for runs of 8 on a large ring, and 15 for runs of 32. A restore transfers its prefix meanwhile.
Such a call also waits for a stalled node among these, until `stall_timeout` opens its breaker.
