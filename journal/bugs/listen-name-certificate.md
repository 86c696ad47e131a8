# A node that listened on a host name checked new certificates against that name

Found by an independent tester (a model). With `--listen localhost:PORT`, and neither `--advertise` nor `tls_server_name`, a node refused a valid renewal.
It accepted a certificate for `localhost` alone, after which every new connection failed.

**Cause.** The node advertises the IP address that it has bound, and clients verify that. The check of a reload took the host from the flag.

**Fix.** Such a node resolves the name once, and uses that address for the listener and for the check.

**Test.** `node_that_listens_on_a_host_name_checks_a_certificate_against_its_advertised_address`.

**Cost.** None.

## The fix refused the renewals of a single node

Found by another independent tester (a model). One node listened on `localhost` and had a certificate for that name. Only its clients set `tls_server_name`. It refused each renewal as "not valid for name 127.0.0.1".

**Cause.** The check assumed that clients verify the advertised address, although the working certificate did not have it.

**Fix.** A new certificate is refused for its name only if the current one has that name.

**Test.** `new_certificate_needs_the_expected_name_only_if_the_current_one_has_it`.

**Cost.** Such a node checks no name, because it does not know the one that its clients verify. Set `tls_server_name` on the node to get the check.

## Such a node can refuse the certificate that its clients need

**Open.** Found by an independent tester (a model). The same node accepted a certificate for `127.0.0.1` alone, and new clients failed. It then refused the original certificate for `localhost`.
Before the first fix above, it refused the former and accepted the latter.

**Cause.** Once the current certificate has the advertised address, the node requires that address in each new one.

**Workaround.** Install a certificate with both names. To prevent the problem, set `tls_server_name` on the node.

**Test.** `original_certificate_is_accepted_after_one_for_the_advertised_address_only` is the expected failure.
