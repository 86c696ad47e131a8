# Nodes of the previous release accepted state from during a purge

Found by an independent tester (a model). With a new client and b38aafd's nodes, one of them cut off from the store, 34 to 74 purged blocks were stored again in each of six purges.

**Cause.** The client judges such a store for an old node. It took the rest of that node's lease for the time in which another node may still serve.

**Fix.** It takes twice that rest, which covers a whole lease unless that node's heartbeats are late. An old node does not state its member timeout.
The tester's script then had no hit in three purges.

**Test.** `earlier_release_gets_no_state_from_a_whole_lease_after_a_purge`.

**Cost.** Until the nodes are upgraded, state from up to 11 s after a purge is refused, instead of 5.5 s.
