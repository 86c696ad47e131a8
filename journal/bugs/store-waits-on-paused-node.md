# A client that only stores waited two deadlines on a paused node

Found by [an independent check](../location-check.md) (a model).

**Cause.** Only reads had a stall timeout, because a store's request can wait behind its own payload. Stores waited for the connection's timeout of 2 s.

**Fix.** The stall timeout applies to a reserve that follows no payload to its node. With payload under way, it applies once the calls of that payload have ended, and after at least 800 ms.
Acknowledged payload now counts as progress, so a slow link that drains the socket is no silence.

**Tests.** `store_that_begins_in_a_pause_uses_a_substitute_after_the_stall_timeout`, `pause_within_an_upload_delays_only_that_store`.

**Cost.** One `ioctl` in each tick of a connection with unacknowledged payload. A pause of over 200 ms now moves a new store to a substitute, which later hands the blocks over.

**What failed.** Giving up after 800 ms also within a running store left 36 of its 127 blocks `unknown`, because a call commits a block on no second node. A store with time left therefore waits
(`store_with_time_left_outlasts_a_pause_within_its_upload`).

An independent tester (a model) then found that a store with 10 s ended as `node_stalled` in a pause of the only node, or of the client's own link. A stall helps a store only if a substitute answers,
so it now needs a reply from another node (`store_outlasts_a_cutoff_of_its_own_host`, `store_outlasts_a_pause_of_the_only_node`). The first version looked only at the last 150 ms, and a second tester still lost 10 of 21 stores, because nodes resume one by one. Any silence of all nodes now counts until the node's own one ends
(`store_outlasts_a_silence_of_all_nodes_that_ends_for_one_of_them_first`). A store still fails after the stall timeout if exactly its targets are silent.

**Open: a client's first outage of its own link.** With the second version, the tester's script lost no store in outages of 1.2 s (6 stores). With 0.6 s, it lost the store in each client's first outage in 3 of 4 runs, and none of the 8 later ones.
7c1b6325 lost none. The cause is not known: the simulation loses none with three nodes and outages of 0.2 to 1.45 s, so there is no expected failure. A guess is a connection that opens or begins to wait as the outage ends, and is still in TCP's backoff.

## A late node still delays stores with a maximum age

**Open.** A writer asks every candidate for the ages of its copies, also one that it avoids as late, and its commit waits for that answer or for `stall_timeout`.
The expected failure is `avoided_node_delays_no_store_with_a_maximum_age`.

The first claim was that this wait is the price of the maximum age. An independent review (a model) refuted it with two fixes, neither of which was built:

| Fix | Cost |
|---|---|
| Skip an avoided node | The duplicate starts a new age until one copy is offered to the other's node. `docs/tenants.md` allows that, but `docs/guarantees.md` covers every copy that the writer reaches, so that promise would be weaker. |
| Commit at once with a provisional age, and correct it within `stall_timeout` | A new message, and nodes expire blocks that much earlier |
