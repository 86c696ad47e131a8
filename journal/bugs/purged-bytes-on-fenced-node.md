# Purged bytes stayed on a node that was cut off from the store

Found by an independent tester (a model). The blocks were never hits, but their bytes stayed in the node's memory.

**Cause.** The node learned of its removal only from the store.

**Fix.** A fenced node asks up to 8 peers for their ring every 3 s, and ends its epoch if a later ring lacks it. A purge returns 6 s after the removal.

**Tests.** `fenced_node_ends_its_epoch_only_for_a_later_ring_without_it`, and `node_that_is_cut_off_from_the_store_drops_its_blocks_before_a_purge_returns`
in the simulation.

**Cost.** One more connection to each of those peers every 3 s while a node is fenced.

## Still open

A node that reaches neither the store nor a peer with a later ring keeps the bytes until it does. It has the same inputs as in an outage of the store
or of the whole network, after which it must resume with its blocks. A time limit that meets the promise of erasure would be 12 s, and would empty the
cache in every longer outage. `isolated_node_drops_its_blocks_before_a_purge_returns` is the expected failure.

| Other option | Why not |
|---|---|
| Drop the blocks if no peer answers either | The same inputs occur if the store is down and the peers are paused, and an outage of the network would empty all nodes. Two nodes that are cut off together would still keep the bytes. |
| Drop them unless most peers answer | Most nodes can be cut off together, while the others remove them and purge |
| The purge waits until each removed node confirms its erasure | After the loss of a host, no purge would return again |
| A fenced node encrypts its memory, with a key that only the store keeps | That is no erasure: etcd's history and each snapshot keep the key. Every resume would also wait for a pass over all memory. |
