# `--old-nodes-stopped` covered later losses and other tenants

Found by two independent testers (models). In both cases a purge exited with 0 and left hits.

- Three of five nodes were cut off as the command started. Its first node could not record the purge, and the failover did so 17 s later. The three were lost by then, and counted as stopped: 123 of 200 blocks hit.
- One tenant's token passed the flag while another tenant's purge waited for lost nodes: 57 of 90 blocks hit.

**Cause.** The statement was a bit in the log, which meant "as of this revision, for everyone". Its caller had made it about an earlier ring, and had rights on one tenant.

**Fix.** The member that appends the purge keeps the statement only if it still holds (`preserves_assurance`): the caller's ring was current during this member's run without a gap, no record was lost since,
and beside a sighting no member has changed. The append is conditional on the ring that was checked. The command drops the statement when the generation changes.
It also drops it if its first ring takes over 5 s: with its packets lost for 12 s, an independent tester (a model) got the same 123 hits from the first version of this fix. With the default timeout, a healthy member is lost only after 8 s.

A token that names tenants writes another flag, which only excuses that tenant's purges up to this one. It deletes no lost record and makes no witness. Completions cover a prefix of the log, so such a purge still waits behind another tenant's.

| Option | Problem |
|---|---|
| Store the caller's revision, and let each reader compare | Members of 0.4.0 would ignore it. Dropping the whole statement loses nothing, because the later loss has the longer wait. |
| Refuse the flag without a token for all tenants | A tenant could not purge in the first 5 minutes, which the manual of 0.4.0 allows |
| Complete purges out of order | Each write is admitted against one completed prefix, also on clients |
| Require exactly the caller's ring | A concurrent join or purge would discard the statement |

**What remains.** The comparison of an older ring with the current one uses revisions. A restore during the command, followed by a new process whose store passes that revision again, is not noticed.
Members of 0.4.0 record the statement as before, so the fix holds once all are upgraded.

**Test.** `tests/assurances.rs`, `a_statement_covers_no_ring_that_arrives_long_after_the_start`, and `a_purge_that_began_with_the_ring_of_an_earlier_generation_is_repeated_with_the_current_one`.

**Cost.** After a tenant's flag, later purges still need their own until the ring has a witness. A record has one more byte.
