Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Later stores on a substitute defer the copies of earlier ones

Found by an independent tester (a model), as 7 `not_found` in a record of calls. **Open.** No block is lost.

Half of the clients were cut off from a node for 24 s, and its connections were reset 9 s later. Their blocks stayed on the substitutes for up to 62 s.
A client that had reached the node meanwhile found them only for 60 s after an earlier outage that it had seen itself.

With 4 nodes, one client was cut off from one node, stored 200 blocks and then stored others for 70 s. Another client got `not_found` for 44 of the 200 until 20 s after the last store.
Without the later stores, it found all after 20 s. The previous release behaves in the same way.

**Cause.** A client whose breaker is closed asks only the owner, which cannot tell that another client avoids it.
A substitute has one timer for each owner, and every store of that owner's blocks restarts it. So the copies wait for as long as any client avoids the owner and stores.

**Not attempted.** The substitute could copy each block 20 s after its own store. That would limit the misses to 20 s, but not remove them.
It would also start moves to an owner that clients avoid because it is overloaded or its link is slow, and nobody has measured that.

**Test.** `block_on_a_substitute_is_found_while_its_writer_stays_cut_off_from_the_owner` is the expected failure. A [pause](not-found-after-lease-gap.md) has the same effect.
