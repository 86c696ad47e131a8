# A client that started during the drain of the largest node missed its blocks

Found by two independent testers (models). With weights 1, 1, 1 and 4, a new client got `not_found` for 374 of 3,200 blocks until they had moved.

**Cause.** The ring shows only weight 0 for a draining member. The client assumed the largest remaining weight, so the member could rank below a settled one, where the route ends.

**Fix.** A member of unknown weight ranks as if it had the largest possible one. Draining members no longer count towards the limit of four candidates.

**Tests.** `client_that_starts_during_the_drain_of_the_largest_node_finds_its_blocks` and `members_that_drain_in_the_first_ring_are_asked_beside_the_other_candidates`.

**Cost.** Each miss of such a client takes a round trip for each member that was draining at its start, until that member leaves. A failure of that member is then the reason of each miss.
