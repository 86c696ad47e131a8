# Clients never returned to a repaired link

Found by an independent tester (a model). After a link's repair, clients avoided its node for over 300 s if the prompts in use had changed meanwhile.

**Cause.** Only payload raises a node's estimate of its link. That came from one read in 256, which carried none once the node lacked the blocks in use,
or the host cache had them.

**Fix.** Trial reads are gone. One restore in 256 instead pings each of its slow owners for a run's bytes, at most 4 MiB. The restore itself uses the substitute.
An estimate that expires was rejected, because clients would return to a node that is still slow.

**Test.** `client_returns_to_a_repaired_link_whose_node_has_no_block_in_use` in `tools/kvfence-simulation/tests/slow_link.rs`.

**Cost.** None in traffic. No restore waits for the slow link any more.
