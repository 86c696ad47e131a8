Replaced by [a proof that no fix exists](../quota-and-unfinished-writes.md). The test that this entry names is in 78f19f5.

# Unfinished writes fill a tenant's quota

Found by reading the manual of b38aafd. **Open**; no fix was built.

**Cause.** A reservation takes its memory at once and counts toward the quota. If a tenant has only reservations, it has no block to evict, and its next write is refused.

| Option | Verdict |
|---|---|
| Grant the reservation | The tenant exceeds its quota, and evicts other tenants' blocks |
| Revoke an earlier reservation | Refuses that write instead, and two writers can keep revoking each other |
| Delay the reply until memory is free | A client sends a run's data only after that reply, so a run above the quota would wait for itself |
| The client repeats the reservation after its own commits | Covers one large store, but not a stalled writer, whose reservations last for 5 s |
| Grant at once, and allocate at the first byte | Covers writers that have sent nothing. If half-sent blocks fill the quota, the next write must still exceed it, revoke one of them within its 5 s, or wait beyond its own deadline. |

**Test.** `write_succeeds_while_unfinished_writes_fill_the_quota` is the expected failure.
