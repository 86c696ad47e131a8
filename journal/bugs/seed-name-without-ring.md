# `status` found no member in a serving cluster

Found by an independent tester (a model). One of four nodes behind a name could not reach etcd, and 17 of 60 calls printed "0 of 0 members serving". One of 24 purges failed.

**Cause.** The commands asked one random address of each seed, and a purge connected to a random one again.

**Fix.** They ask each address, and send a purge to the one whose ring they chose.

**Test.** `status_uses_the_serving_node_of_a_name_whose_other_nodes_have_no_ring`.

**Cost.** One connection for each address. If no seed has a lease and one is silent, a command waits for 1 s instead of 0.1 s.
