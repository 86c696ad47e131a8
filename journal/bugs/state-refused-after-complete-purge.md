# State from after a complete purge was refused

Found by independent testers (models). With `--outage-limit`, a purge returned after 7 s, but nodes refused the state of the next 35 s. And a node that had
started after any purge of a tenant, however old, refused that tenant's state from a client's first 6 s.

**Cause.** Only the node that ran a purge knew of its end. The others assumed the longest time that it can take, counted from when they or the client first saw it.

**Fix.** That node writes the purge's position to `completed-purge`, and raises the ring version. A node accepts state from after it read the key, or from when
the client had that version. The key is written only once the purge may return, so it adds no assumption. It counts only in its generation, and only if the log
has its position. Without it, as after a failed purge or one on b38aafd, the delays apply as before.

**Tests.** `first_state_of_a_client_that_started_after_a_purge_is_accepted` and `state_from_after_a_purge_is_accepted_with_an_outage_limit`. For the refusals that must stay:
`state_from_members_on_promises_is_refused_after_the_purge_is_complete` and `completion_admits_only_later_state_and_covers_no_later_purge_or_epoch`.

**Cost.** One more transaction and one more ring version for each purge.

**Open.** The other nodes read the key with their next heartbeat, so both refusals remain for about a second after a purge returns. A purge could wait for that heartbeat,
but would then exceed the 9 s that the simulation's scenarios allow it. After a failed purge they remain until another one completes. Expected failures:
`state_from_the_return_of_a_purge_is_accepted_with_an_outage_limit` and `first_state_of_a_client_that_started_after_a_failed_purge_is_accepted`.
