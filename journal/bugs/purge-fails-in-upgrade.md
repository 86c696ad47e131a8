# A purge failed during a rolling upgrade

Found by a developer (a model). During an upgrade from b38aafd, `kvfence purge` exited with 1 before its timeout, although other nodes were ready.

**Cause.** A node of b38aafd fails its running purges when it stops. The command tried each address once, so it ran out of them if each attempt went to the node that stopped next.

**Fix.** After the last address, the command reads the ring again. If that has a new member, it starts over with the same call id, within its timeout.

**Test.** `a_node_that_has_restarted_since_it_failed_a_purge_repeats_it`.

**Cost.** A purge that fails on all nodes exits up to 2 s later. The count omits the blocks that a failed attempt on b38aafd removed.
