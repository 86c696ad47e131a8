# A host's own full link made a mostly idle node cut other hosts' reads

- **Found by** an independent reviewer (a model), in a test that the [overload gate](../overload-gate.md) had loosened. An independent tester (a model) showed it with four slow hosts and `--link-rate`.
- **Symptom.** In the scheduler's model, one to three slow hosts made the node cut or notify 126 to 153 gets of other hosts, which had a load of 0.1 and one burst of 0.5 s.
  On real processes, four hosts of 2 MB/s cut 7 of 20 restores of a fast host on a link of 200 MB/s.
- **Cause.** The gate summed the backlog of all hosts, and its verdict applied to all. It also let the slow hosts' total rate replace `--link-rate` for every reader.
- **Fix.** Hosts whose route has a queue get their own verdict. Those that are much slower than the link's known rate count in none. A lower measured rate replaces `--link-rate` only for the readers under a verdict.
  The fast host now completes 20 of 20. A probe of a closed link queue also prefers a host without a queue, which halves such a stall in the model, from 200 ms.
- **Tests.** `full_links_of_one_or_two_hosts_cut_no_get_of_other_hosts`, the two `full_link_of_one_host_is_no_overload_*` and `overload_of_slow_hosts_does_not_replace_the_configured_rate_for_a_fast_one`.
- **Cost.** One or two hosts that overload a link with less than half of its known rate are not refused, as in 0.4.0. A threefold overload of 16 simulated nodes has the same figures on two seeds, and a settled p99 of 282 instead of 272 ms on a third.
  In a real threefold overload from 8 hosts beside one with a long timeout, 50 to 52 of 545 restores wait for their deadline instead of 17 to 35, and 82 or 83 are complete instead of 94 to 109 (three runs each, on a busy machine).

## Rejected

| Option | Result |
|---|---|
| Without `--link-rate` too, the verdict of three or more such hosts applies only to them | It protects the other hosts, but a link that has become slow looks the same. In one real overload from 8 hosts, 11 of 471 restores waited for their deadline, against 3 with the final rules and none before (one run each). |
| One or two hosts with old gets always count as limited by their routes | A node whose round trip has grown by 100 ms is overloaded later. The hit rate of the first 2 s was 0.64 instead of 0.84 on one of ten seeds, and `slow_node_is_failed_over_in_small_rings` failed. |

## Still open

| Case | Expected failure |
|---|---|
| A node that has seen no faster transfer cannot tell its only host's link from its own. Refusing neither left complete restores a tenth of an overloaded link, which is worse. | `full_link_of_the_only_host_is_no_overload` |
| Without `--link-rate`, three slow hosts look like a full link until a faster transfer: 12 gets of other hosts are cut or get a notice. | `full_links_of_three_hosts_cut_no_get_of_other_hosts` |
| A slow host's payload can close the [link's queue](../link-queue.md) for 100 ms. A burst that begins then measures almost no rate, and is an overload. | `burst_behind_the_old_payload_of_a_slow_host_is_no_overload` |
