# A node at its connection limit refused its peers' address checks

- **Found by** an independent tester (a model).
- **Symptom.** With 100 clients and a limit of 25, 5 of 6 restarts stayed `Standby`. Such a node also lost its disk (`no_key`), and left the ring when one peer could not reach it.
- **Cause.** `check_address` connected as a client. The checker counted the refusal as a passed check, but the node never saw the check.
- **Fix.** It connects as a node, as all other peer calls do. `status` and `purge` remain clients: they get the named refusal, and a purge tries the other nodes.
- **Test.** `node_at_its_connection_limit_gets_the_address_checks_that_its_join_needs`, and `address_check_connects_as_a_node`.
- **Cost.** None.
