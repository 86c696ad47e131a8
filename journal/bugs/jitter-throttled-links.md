# Jitter throttled a link that was mostly idle

**Found by** the lead developer (a model), between virtual machines with round trips of 2 to 20 ms. Nodes announced waits of 130 to 250 ms at a tenth of their link's rate. Without their windows, 3 of 2,700 restores ended as `overloaded` instead of 48.

**Cause.** A window aims for the lowest latency plus 2 ms, so it took jitter for a queue. Each smaller window lowered the next rate sample, which shrank it again. The bound on the link's queue kept the lowest of its
measurements after a pause of the network, and then grew by only a quarter in each round trip.

**Fix.** The table has the steps, in the scheduler's model with such round trips. Cells are the p99 of a get in ms, over two to four seeds. A refused get counts as 1,000.

| Step | Load 0.1 | Load 0.3 | Load 0.3, pauses of up to 150 ms |
|---|---|---|---|
| Before | 94 to 95 | 1,000 | 1,000 |
| No windows | 47 to 49 | 57 to 63 | 142 to 210 |
| The target latency includes that of first deliveries on an idle link | 47 to 49 | 162 to 1,000 | 351 to 1,000 |
| And the link's window keeps room for its recent peak rate | 47 to 52 | 66 to 541 | 150 to 482 |
| **And the queue's bound takes its latest measurement, and doubles from 256 KiB on** | 47 to 52 | 62 to 72 | 153 to 214 |
| The same without the first step | 69 to 92 | 96 to 136 | 164 to 397 |

**Wrong guesses.**

| Attempt | Result |
|---|---|
| A path is idle when its window counts no bytes | It counts none of stalled connections, so a deep queue passed for jitter: 21 ms of queue instead of 6 |
| The grant after a periodic drain is a sample too | No gain, and a first burst queued for 154 ms |
| Each route also keeps its peak rate | A prefix of 0.81 after a drop of the client's link. A route's peak depends on the other nodes. |
| Each route measures its own jitter, and the link's includes a distant host's round trip and a grant's own transfer | Gets lost their order: a p99 of 141 ms instead of 109 in `slow_node_is_failed_over_in_small_rings`, which allows 122. It is now 117. |

**Test.** `jitter_does_not_throttle_a_link_that_is_mostly_idle`.

**Cost.** After jitter, up to 50 ms of payload waits in the kernel, outside the order of gets and tenants. For about a second after a drop of the link's rate, only the bound of 100 ms limits the queue.
