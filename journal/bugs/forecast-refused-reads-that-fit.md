# Forecasts refused reads that fitted, and missed real overloads

- **Found by** independent testers (models), and in runs on separate machines.
- **Symptom.** A burst that fitted its timeout lost 58 of 128 restores, and 2 to 3% ended as `overloaded` between virtual machines. Yet an overload from one or two hosts, from 150 tenants, or with four times the true `--link-rate` was admitted and then cut.
- **Cause.** Only estimates decided. A wait of a quarter of the timeout counted as an overload, and so did a rate estimate that was too low. Where an estimate was unsafe, the node used none.
- **Fix.** The node [measures an overload](../overload-gate.md) by elapsed time. Before one, no estimate refuses a get. In one, the less certain estimates apply too.
- **Tests.** All of `overloaded_link.rs` but the last and the expected failure, `overload_is_refused_on_a_link_with_a_quarter_of_its_configured_rate`, `steady_backlog_that_fits_the_timeout_is_no_overload` and `overloaded_node_admits_the_blocks_that_fit_the_timeout_and_the_wait`.
- **Cost.** One capability bit, a frame for each read in an overload, and a higher p99 in its first 2 s. The design entry has the numbers and the rejected options.
