Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A node's own age report expired a put in progress

Found by an independent tester (a model), as a regression of [the fix for moved duplicates](duplicate-moves-to-reporter.md). A client stored each block again after its first miss under a new maximum age.
Of 8,000 `committed` blocks, 3 to 12 were never a hit.

**Cause.** An expired copy stays in the index until the put that replaces it commits, so the maintenance reported it. The node applied its own report to the key's open put.

**Fix.** A node only records its own report, for later moves. An open move has inherited the age at its reservation.

**Tests.** `put_that_is_open_during_the_report_of_an_expired_copy_starts_a_new_age` and `move_that_is_open_during_the_report_of_an_expired_copy_inherits_the_age`.
On real processes, no block of 8,000 was lost, with one node and with three.

**Cost.** None.
