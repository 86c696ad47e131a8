# Purged bytes stayed on a node that was cut off from the store

Found by an independent tester (a model). The node learned of its removal only from the store. A fenced node now asks up to 8 peers for their ring every 3 s,
and ends its epoch if a later ring lacks it. A time limit would instead empty the cache in a long outage of the store, so a node that reaches nobody
still keeps the bytes. The tester's script found none of 21 blocks in memory, in one run. Test: `fenced_node_ends_its_epoch_only_for_a_later_ring_without_it`.
