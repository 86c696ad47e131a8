# Restarted nodes refused current state for a former member's purge delay

Found by an independent tester (a model), as a regression of [mixed-member-timeouts.md](mixed-member-timeouts.md). After a rolling restart had removed
`--outage-limit`, each restarted node refused a new client's state for 41 s instead of 5 s. After a temporary member with longer timeouts, it did so for 70 s.

**Cause.** A new epoch dates the last purge at its own start, and added the stored delay to that time.

**Fix.** A node records when it first reads, after those purges, a ring in which no member has a longer delay. From then on, only members with at most its
own delay can serve their blocks, so it accepts state from that much later. The stored delay still applies to older state. An expiry of the key would
admit state that a client loaded during the purge and stores late.

**Tests.** `mixed_ring_ends_at_the_removal_of_the_member_with_the_longer_delay` and `end_of_a_mixed_ring_admits_later_state_and_no_earlier_state`.

**Cost.** None. While the ring has a member with a longer delay, that delay still counts, also for an earlier purge.
