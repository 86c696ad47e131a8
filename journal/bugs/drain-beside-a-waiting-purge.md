# A drain loses blocks beside two members without the store while a purge waits (open)

**Found by** an independent tester (a model). With a waiting purge of another tenant, drains in rings of 4 and 5 lost 27 and 12 of 300 blocks. Beside one such member they lost none.

**Cause.** A receiver postpones each offer whose last purge it has not applied, and learns of purges only from the store. Some blocks have two such targets.

**Why it is open.** That wait is part of the argument that a move cannot undo a purge. A fix must change that argument, and has not been tried.

**Test.** `drain_keeps_its_blocks_beside_two_members_that_lack_a_purge_of_other_blocks` is expected to fail.
