Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A drain logged blocks as lost that substitutes held

Found by an independent tester (a model). Beside a suspected joiner with a small quota, a drain logged 102 blocks as lost that were on substitutes.

**Cause.** Such a block is [offered to two members](drain-beside-unusable-member.md), and each refusal counted as a loss.

**Fix.** While it has suspects, a draining node records the confirmed commits. A declined block counts once, and only if neither member has confirmed it.
A refusal after a confirmation no longer adds the sender's copy to the count of a purge either.

**Test.** `drain_counts_a_block_as_lost_once_and_only_if_its_owner_and_its_substitute_decline_it`.

**Cost.** One commit id in memory for each delivered block of such a drain.
