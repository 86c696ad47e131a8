# A tenant's sent bytes stayed zero

Found by an independent tester (a model). With over 256 tenants, `kvfence_tenant_sent_bytes_total` of the largest one was 0 after 64 MiB.

**Cause.** A table counted the first 256 tenants that read, and the metrics listed the 256 with the most memory.

**Fix.** The table is gone. The store's record of each tenant has the counter.

**Test.** `sent_bytes_are_counted_for_a_large_tenant_after_many_small_ones` in `connection/tests/reports.rs`.

**Cost.** An atomic addition replaces a lock. The counter restarts when the tenant holds no memory on the node, and no longer after 10 idle minutes.
