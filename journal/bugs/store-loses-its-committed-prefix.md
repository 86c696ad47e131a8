# One store above the memory or the quota loses committed blocks of its prefix

- **Found by** an independent tester (a model). **Open.**
- **Symptom.** With an idle drive, the prefix that a store of 20 MiB had reported was not readable 1.5 s later: 5 of 14 stores at a quota of 8 MiB, and 11 of 14 with 8 MiB of memory, at worst 36 of 68 blocks.
  With blocks of 2 MiB and 64 MiB of memory, it was 2 of 14. `disk_dropped_blocks_total` counts the blocks.
- **Cause.** Leading blocks that arrive late evict deeper ones of their store before the write. `Index::evict` pins none, and `evict_from_tenant` [only a quarter of the quota](committed-blocks-never-written.md).
- **Tests.** `store_call_above_the_quota_keeps_its_committed_prefix_if_many_leading_blocks_arrive_late` and `store_call_above_the_memory_keeps_its_committed_prefix_if_leading_blocks_arrive_late`, both expected to fail.

No option was built:

| Option | Obstacle |
|---|---|
| Pin in `Index::evict` too | A pinned block frees no memory, so the leading block is refused. |
| Refuse the leading block | Nothing committed is lost, but a store above the quota must keep its leading blocks, and the deeper ones are useless without them. |
| Pin without a limit at a quota | It does not help without a quota, and a tenant could take the whole memory while the drive is behind. |
| Let the leading block wait for the write | Stores must not wait for a drive. |
| Refuse a deep block while the memory lacks room for the store's earlier blocks that have not arrived | It keeps all promises, but the node must know their number. A block's position does not give it, because it counts the blocks of all nodes. |
