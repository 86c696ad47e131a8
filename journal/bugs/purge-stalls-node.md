# A large purge stopped the node

Found by an independent tester (a model). A purge of 2 million blocks stopped a node for over 200 ms, and restores of another tenant ended as `node_stalled`. Growth and the first eviction stalled too.

**Cause.** The table of ghosts and the index's hash table were each rebuilt as a whole, under the store's lock.

**Fix.** Both have 256 shards. The index's shards grow and shrink by their own lengths. The ghosts' shards are resized in turn, and each waits for a number of
removals in proportion to its size.

**Test.** `a_batch_of_removals_resizes_only_a_small_part_of_the_table` in `eviction/ghosts.rs`. The index's shards have no test of their own.

**Cost.** One more indirection for each access, and at least 104 KiB of ghosts. A step still grows with the block count, at 1/256 of the earlier rate.
The array of slots is still resized at once, by `realloc`.
