# Commands and the chart reported what was not so

Found by independent testers (models), in 3 of 3 runs unless noted.

| Observed | Cause | Fix | Test |
|---|---|---|---|
| `status` printed "the same on 3 of 3 members" while a revoked token got 29 of 90 hits | The list's hash was the XOR of 48 bits of each id | BLAKE3 of the sorted ids. Among lists of equal length, the most common one is the reference. | `status_names_the_node_whose_revoked_id_differs_in_the_last_digit` |
| A purge of the version that `top` showed matched nothing | The column was cut at 64 characters without a mark | The name has precedence over the last columns, and a cut ends with `…`, also for nodes | `name_is_whole_or_ends_with_an_ellipsis` |
| `--restart-timeout 1M` kept a restart key for a month | That flag, two others and the tools called the library's parser | One function, and a lint against other callers | `tests/config.rs` |
| An identity had a hit rate of 67%, and its tenant of 50% | A lookup and its restore both counted | Nodes also report both sums, because the two calls can reach different nodes | `identity_counts_a_lookup_and_its_restore_once` |
| `explain` with a guessed layout made `diagnose` report `split_identity` (2 of 2 runs) | Its lookup was reported as traffic | It is a recheck | `explain_is_no_traffic_of_its_tenant` |
| `status` stalled a node with 300,000 tenants (2 of 2 runs) | Each tenant got a row, with several locks, before 256 were kept | Only those get one. The sort is still linear in the tenants, on an I/O thread. | `status_builds_no_row_for_an_unlisted_tenant` |
| No alert for a cluster that was down | Releases of one name in two namespaces shared a job | The job has the namespace | `scripts/check-chart` |

**Cost.** Nodes of 0.4.0 have the old hash, so during an upgrade with revoked tokens `status` reports a difference, and `KvfenceRevocationsDiffer` fires after 5 minutes. A second metric would have avoided that, and kept the false agreement for as long as the old rules are loaded.
The chart's job label changes.
