# Hits after a purge while the member timeout changes

Found by an independent tester (a model). Three nodes had a member timeout of 6 s, and a fourth had 30 to 90 s, as in a rolling change.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| State from a purge's first 7.5 s was stored again | A node used its own timeout and outage limit for the delay after a purge | It uses the longest in the ring, and stores that for later nodes | `purge_delay_is_the_longest_of_any_member` |
| After a wipe, the cut-off fourth node served 46 purged prompts | The quarantine and the handover used the node's own values | They use the longest in the old ring | `quarantine_lasts_for_the_longest_member_timeout_of_the_old_ring` |

**Cost.** The stored delay never falls within a generation, so a purge during any later upgrade or change of the timeouts gets it too.

**Open.** If only new nodes with a shorter timeout see the wipe, they have the inputs of a first start, and cannot wait for a lease that nothing tells them of.
Expected failure: `quarantine_of_new_nodes_lasts_for_the_member_timeout_of_the_old_ring`.
