# A purge succeeded on the ring of one misconfigured seed

Found by an independent tester (a model). One of four nodes restarted with another `--etcd-prefix`. A purge with all four as seeds exited with 0, and all 2,000 blocks still hit.

**Cause.** The commands chose the seed with the highest revision, although revisions of different generations have no order.

**Fix.** They fail if two seeds have leases in different generations, and name both. A second tester (a model) got past that with seeds at a round trip of 50 ms,
so a purge now waits for 1 s after the last answer. A seed that takes longer counts as unreachable.

**Test.** `a_purge_fails_if_its_seeds_have_leases_in_different_rings` and `a_purge_compares_the_ring_of_a_seed_that_answers_200_ms_later`.

**Cost.** Until that node is repaired, the commands need seeds of one ring. A silent seed delays a purge by 1 s.
