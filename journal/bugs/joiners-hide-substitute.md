Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# Joiners hid a substitute from its own writer

Found by an independent tester (a model). After a short pause of a node and three joins, a client missed 29 of 2,000 chains that it had stored on substitutes, until those were copied.

**Cause.** Beyond four members, a route has [those that were usable while none of a higher rank was](substitute-beyond-fallback.md). A joiner counted as usable before its join, and so ended that search.

**Fix.** For 60 s, the time before a member's join counts as its outage, unless its breaker has had one.

**Test.** `substitute_is_asked_after_joiners_were_ranked_before_it`.

**Cost.** A miss in that situation takes a round trip for each further substitute.

**Open.** An independent tester (a model) then paused each joiner for 0.5 s, and the 29 chains missed again. `Router::find_outage` returns one interval, so the breaker's outage replaces the time before the join, and the search ends.
No fix was tried. `substitute_is_asked_after_a_joiner_before_it_has_stalled` is the expected failure.
