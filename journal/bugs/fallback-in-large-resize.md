Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# No fallback to the previous owner in a large resize

Found by an independent tester (a model). While nine nodes joined three, 87 to 101 of 400 prompts were `not_found`.

**Cause.** A route ended after four members, also if all four were new. The same limit cut off draining members.

**Fix.** Beyond four, a route has each draining member, and each member that joined before all members of a higher rank. Those are the owners under the earlier rings.
Removing the limit was rejected: after many breakers have closed, each miss would ask every node in turn.

**Test.** `previous_owner_is_asked_when_most_members_join_or_drain` in `state/router.rs`.

**Cost.** During such a resize, a miss takes a round trip for each further previous owner. For joins, their expected number is the logarithm of the growth factor.
