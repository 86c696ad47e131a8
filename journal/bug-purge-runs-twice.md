# A purge ran twice, or printed that no block matched

Found by an independent tester (a model). After a pause of the store of 3 s, a purge removed up to 208 of 400 blocks that were stored after it had
returned. Through a draining node, it removed 1,600 blocks and printed "No block matched".

**Cause.** The command repeats a purge on another node if the first is slow or fails, and each attempt was a new entry of the log. The later entry
removed newer blocks, and had a count of its own. A stopping node also took purges that it could not finish.

**Fix.** `PurgeOnce` carries a random id. An entry's nonce is a hash of that id and the previous nonce, so every node finds the entry and its counts,
and the stored format is unchanged. The id alone would not do: after a restore, the same position could then follow other purges. A draining node
refuses new purges, and finishes its running ones before it leaves. The node that runs a purge keeps the counts of members that leave meanwhile.

**Tests.** `membership/tests/purges.rs` in `kvfence-core`, `node_finishes_its_purge_before_it_leaves` in `kvfence-membership`, and `admin.rs` in the client's tests.

**Cost.** A new request. A node of an earlier release logs a bad frame for it, and then gets the old one. A node that stops during its purge stops
up to a purge's duration later. The log has 32 entries, so an attempt that stalls for longer than 32 other purges can still run again.
