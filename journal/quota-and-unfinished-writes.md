# Unfinished writes at a tenant's quota

A tenant whose unfinished writes hold its whole quota has no block to evict, and its next write is refused. [The bug's entry](bugs/unfinished-writes-fill-quota.md) has five attempts at a fix.
None exists, if a quota is a limit on memory and a live writer keeps its reservation.

Reservations without data [do not count](quota-at-first-byte.md).

The quota is one block. Writer 1 has reserved a block and sent all but its last byte. Writer 2 then stores another key, with a deadline that ends before writer 1's timeout.

- In run A, writer 1 has died without closing its connection.
- In run B, its last byte is delayed until just after writer 2's deadline, and its commit follows in time.

Until that deadline, all processes but writer 1 get the same messages in both runs, so the node acts alike. To let writer 2 succeed, it must hold that block in full. Then it either exceeds the
quota, or discards writer 1's bytes. In run B, the latter fails a write that was within all its limits. So each node fails some write in one of the two runs, or exceeds the quota.

The node refuses the later write, which has sent nothing yet. `write_is_refused_only_for_as_long_as_unfinished_writes_fill_the_quota` checks both halves: the first writer keeps its reservation for
5 s, and the next write succeeds after that.
