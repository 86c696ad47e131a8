# A node with a full link announced no wait

Found by the fault script `full_link_goodput`: 64 concurrent restores from 8 hosts behind 200 MB/s. Hits used 0.61 of the link, 191 restores ended as `deadline`, and `kvfence_backlog_seconds` was 0 with 200 MB queued.

**Cause.** A forecast leaves out the payload of hosts whose own route is saturated, because other gets pass it. The kernel divides a full link by socket, so each host's payload waits in its own sockets, and
every route looked saturated. Each host was then told only its own queue, at the rate of the whole link.

**Fix.** While the link is full and at least three routes look saturated, a get of such a host counts the payload of all hosts. So does the metric.

| Option, in the scheduler's model | p99 of admitted gets, 8 hosts | Gets cut where 100 hosts are slower than the link (limit 1%) |
|---|---|---|
| Before | 3.8 s | Passes |
| Subtract the other routes' rates from a saturated link's | 0.56 s, but 2.8 s with a shorter socket queue, where the link does not look saturated | 2.2% |
| Count all payload for every host | 0.74 s | 1.3% |
| **Count it only for hosts whose own route looks saturated** | 0.67 s | 0.2 to 0.4% |

**A wrong guess.** The client's window was blamed first, for requesting blocks just before their deadline. The node's metrics during the run showed that the queue was on the node.

**Test.** `overload_from_a_few_hosts_with_several_sockets_is_refused_and_reported` in `tests/schedule`.

**Limit.** The kernel still shares the link by socket, so the p99 is 0.7 to 0.8 s with 4 to 16 hosts, although the node admits a wait of only 0.25 s.
