# A block that moved between its probe and its get was `not_found`

Found by an independent tester (a model). With shared prefixes and five joins, 2 of 184,800 restores missed a confirmed block, 2 to 4 s after a join. The previous release does so too.

**Cause.** A probe found the old copy of a moved block. Its grace period ended before the get, and the client took that for a miss without asking the new owner.

**Fix.** If a member no longer has a block that it had located or admitted, the client searches again, at most three times. In a ring of one member it does not.

**Test.** `block_that_moves_between_its_probe_and_its_get_is_found_on_its_owner`.

**Cost.** The miss of a block that is evicted during a restore takes at least one more round trip.
