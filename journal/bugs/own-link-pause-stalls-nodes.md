# A client blamed nodes for a pause or a delay of its own link

Found by a developer (a model) who looked for other instances of [a full client link](full-client-link-opens-breakers.md).

| Trigger | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| The client's host is cut off for 300 ms | Its restore ended as `node_stalled`, and each asked node's breaker opened | Each node's silence was judged alone | When no node has sent anything for half of the stall timeout, the client pings an idle one. If that is silent too, the [timeout grows](../stall-timeout.md) to 800 ms. | `cutoff_of_the_client_host_is_no_stall_of_a_node` |
| The first handshake with the only node takes 300 ms | `node_stalled` | The same | With no other node to ask, only a connection that has worked shows that the link does | `handshake_of_300_ms_is_no_stall_of_the_node` |
| The client's round trips grow by 100 ms while it uses one node | `node_suspected` after 1 s | That node's pings were compared with old round trips to the others | After five late pings, the client renews those | `queue_on_the_link_of_a_client_that_reads_from_one_node_opens_no_breaker` |

**Cost.** About one ping for each stall, and up to 16 requests for each series of late pings. If eight or more nodes fail at once and no other is answering, the client takes that for its own link, and fails over after 800 ms.

**A wrong guess.** Pings behind the client's own uploads should have looked late too. Links of 4 to 16 Mbit/s opened no breaker in the simulation, so nothing was changed.
