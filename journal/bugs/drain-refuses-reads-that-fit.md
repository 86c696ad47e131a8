# A draining node refused reads that fitted its link

- **Found by** two independent testers (models).
- **Symptom.** With mixed block sizes, 17 to 24 of 40 restores of 2 MiB were `overloaded`, although the drain needed 7% of the link. With one slow receiver, all restores of a drain's last 9 s were, on a link that was 1% busy.
- **Cause.** The node knew only the number of the remaining blocks, and gave each the size of the requested one. After the planned end of the drain, any remaining block claimed the whole link, whatever delayed it.
- **Fix.** The sender keeps the size of the remaining blocks. It refuses all reads only if the link was at least a quarter busy in the last second. The moves keep their share in either case.
- **Tests.** `draining_node_plans_its_link_with_the_sizes_of_its_own_blocks` and `late_drain_refuses_reads_only_while_its_link_is_busy`.
- **Rejected.** The mean size of all blocks would be too small once only large ones remain.
- **Cost.** A scan looks up each displaced copy once more.
