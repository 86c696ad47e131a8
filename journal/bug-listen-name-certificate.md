# A node that listened on a host name checked new certificates against that name

Found by an independent tester (a model). With `--listen localhost:PORT`, and neither `--advertise` nor `tls_server_name`, a node refused a valid renewal.
It accepted a certificate for `localhost` alone, after which every new connection failed.

**Cause.** The node advertises the IP address that it has bound, and clients verify that. The check of a reload took the host from the flag.

**Fix.** Such a node resolves the name once, and uses that address for the listener and for the check.

**Test.** `node_that_listens_on_a_host_name_checks_a_certificate_against_its_advertised_address`.

**Cost.** None.
