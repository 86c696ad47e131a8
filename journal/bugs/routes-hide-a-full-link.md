# A node with a full link announced no wait

Found by the fault script `full_link_goodput`: 64 concurrent restores from 8 hosts behind 200 MB/s. Hits used 0.61 of the link, 191 restores ended as `deadline`, and `kvfence_backlog_seconds` was 0 with 200 MB queued.

**Cause.** A forecast leaves out the payload of hosts whose own route is saturated, because other gets pass it. The kernel divides a full link by socket, so each host's payload waits in its own sockets, and
every route looked saturated. Each host was then told only its own queue, at the rate of the whole link. A client with several gets on a node also accepts a wait of its whole timeout, which assumes that gets end in their order.

**Fix.** While the link is full and at least three routes look saturated, a get of such a host counts the payload of all hosts, and so does the metric. No get then waits for more than a third of its timeout.

| On real processes | Hits over the link's rate (limit 0.75) |
|---|---|
| Before | 0.61, 0.74, 0.56, 0.65 |
| All hosts count | 0.75, 0.68, 0.74 |
| And the shorter wait, at first only for hosts whose route looks saturated | 0.85, 0.92, 0.90 |

| In the scheduler's model | Result |
|---|---|
| Subtract the other routes' rates from a saturated link's | 2.2% of the gets are cut where hosts are slower than the link (limit 1%). With short socket queues the link does not look saturated. |
| Count all payload for every host, also one without a queue | 1.3% are cut there |
| Shorten the wait only for hosts whose route looks saturated | With 16 hosts the backlog is 1.3 s: a refused host soon looks unsaturated, and is admitted for its whole timeout |
| A wait of all, half, a third or a quarter of the timeout | Up to 53%, 3%, 4% and 1% of the admitted gets are late. Before the fix, 44 to 100%. |

**Wrong guesses.** The client's window was blamed first, for requesting blocks just before their deadline. The node's metrics showed that the queue was on the node.
One run of 0.82 then suggested that the first half of the fix sufficed.

**Test.** `overload_from_a_few_hosts_with_several_sockets_is_refused_and_reported` in `tests/schedule`.

**Limit.** The kernel still shares the link by socket. With 4 to 16 hosts and an admitted wait of 0.25 s, the model's p99 is 0.7 to 0.8 s.
