# A drain times out beside an unreachable member after an overflow of age reports

Open. Found by reading the code (a model). For 2 minutes after a node has [dropped a report](bug-age-sketch-expires-young-blocks.md), its pulls wait for every
member's answer. If an unreachable member stays in the ring, a drain times out and loses those blocks.

| Considered, not implemented | Problem |
|---|---|
| Pull after a timeout, or ask only the sender | The silent member may have the only report for a block, which would then be a hit after its maximum age |
| Ask only the members that have reported recently | Covers only a member that was silent for all of that time, because every receiver of a drain reports |

**Test.** `drain_moves_blocks_beside_a_paused_member_after_an_overflow_of_age_reports` is expected to fail.
