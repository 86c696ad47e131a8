# A purge succeeded on the ring of one misconfigured seed

Found by an independent tester (a model). One of four nodes restarted with another `--etcd-prefix`. A purge with all four as seeds exited with 0, and all 2,000 blocks still hit.

**Cause.** The commands chose the seed with the highest revision, although revisions of different generations have no order.

**Fix.** They fail if two seeds have leases in different generations, and name both. A seed that does not answer within 0.1 s of the others is not compared.

**Test.** `a_purge_fails_if_its_seeds_have_leases_in_different_rings`.

**Cost.** Until that node is repaired, the commands need seeds of one ring.
