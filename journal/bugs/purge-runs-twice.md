# A purge ran twice, or printed that no block matched

Found by an independent tester (a model). After a pause of the store of 3 s, a purge removed up to 208 of 400 blocks that were stored after it had
returned. Through a draining node, it removed 1,600 blocks and printed "No block matched".

**Cause.** The command repeats a purge on another node if the first is slow or fails, and each attempt was a new entry of the log. The later entry
removed newer blocks, and had a count of its own. A stopping node also took purges that it could not finish.

**Fix.** `PurgeOnce` carries a random id. An entry's nonce is a hash of that id and the previous nonce, so every node finds the entry and its counts,
and the log's format is unchanged. The id alone would not do: after a restore, the same position could then follow other purges. A draining node
refuses new purges, and finishes its running ones before it leaves. The node that runs a purge keeps the counts of members that leave meanwhile.

The log has only 32 entries, so an attempt that stalled for longer than 32 other purges still ran again. The new key `purge-calls` has the last 1,024 calls.
A longer log would not fit into a request to the coordinator, and a list in memory would be missing on a node that has joined again.

**Tests.** `purges.rs` and `purge_calls.rs` in `membership/tests` of `kvfence-core`, `node_finishes_its_purge_before_it_leaves` in `kvfence-membership`, and `admin.rs` in the client's tests.

**Cost.** A new request. A node of an earlier release logs a bad frame for it, and then gets the old one. A node that stops during its purge stops
up to a purge's duration later. Each purge writes, and each read of all members returns, up to 22 KB more.

**After 1,024 other purges** an attempt still ran again. The request now carries a ring version from before the first attempt. Each node remembers the revisions
of the logs that it has read, and refuses an unknown call that is older than the last dropped one (`call_takes_effect_once_after_any_number_of_purges`).
A node knows no revision from before its start, so after a cluster's first 1,024 purges it can also refuse a call that began before its start. The command then tries another node.

**After a wipe of the store** a stalled attempt still ran again. An independent tester (a model) delayed one through a restart of the coordinator, and lost 800 newer blocks.
The record of the calls ends with its generation, so a node now refuses a call from another one (`call_that_has_returned_takes_no_effect_in_a_later_generation`).
A command that still waits, or whose seed had an old ring, fetches the ring again and repeats the call with its version
(`a_purge_that_began_with_the_ring_of_an_earlier_generation_is_repeated_with_the_current_one`). That costs one more round of attempts.
