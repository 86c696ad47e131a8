# Members whose keys an operator deleted stayed in the ring

Found by an independent tester (a model). 127 s after the loss of three of four nodes and the deletion of their keys, the ring still had four members.

**Cause.** The deletion does not rewrite `version`, so no node read the member list again, and no key was left to remove.

**Fix.** A heartbeat rewrites `version` if the ring is current and a predecessor in it has no key.

**Test.** `member_whose_key_an_operator_deletes_leaves_the_ring_with_one_new_version` in `membership/tests/departures.rs`.

**Cost.** One lookup in memory per predecessor and heartbeat.
