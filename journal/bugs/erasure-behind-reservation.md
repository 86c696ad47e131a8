# Evicted bytes stayed in a reservation

Found by an independent tester (a model). While another tenant's writer was cut off, 3.9 MiB of evicted blocks stayed in the node's memory for 5 s. The promise is 1 s.

**Cause.** A reservation gets unerased memory, because its writer usually overwrites it at once. The maintenance erased only free memory.

**Fix.** The maintenance also erases the unwritten part of each reservation that is older than 250 ms, including those of moves. Erasing at the reservation would write each block twice.

**Test.** `a_slow_put_does_not_preserve_an_evicted_block_and_keeps_its_own_bytes` in `store/tests/erasure.rs`.

**Cost.** Each round of the maintenance lists the open reservations. A slow put waits once for the erasure of its block.
