# A stop of all members just after a joiner's start moved no block

Found by an independent tester (a model). The only member got SIGTERM 0.1 s after another node had started, and all 1,000 reads missed afterwards.

**Cause.** A drain ended at once if all members had weight 0. The joiner registered 0.3 s later, while the member only waited out its lease.

**Fix.** A member with blocks stays in its drain for 3 s after the ring has lost its last receiver, within `--drain-timeout`. A node that has not registered is unknown to the
others, so only a wait can cover it. Waiting for the whole drain timeout would add 45 s to each stop of a cluster.

**Test.** `node_that_registers_just_after_all_members_began_to_drain_gets_their_blocks`. `cluster_in_which_all_members_drain_waits_for_a_joiner_only_if_it_has_blocks` replaces
a test that required the immediate end.

**Cost.** A cluster with blocks takes 3 s longer to stop. A node that needs longer to register, such as for allocating its memory, joins a cluster that has stopped.
