# A coordinator without `tls_server_name` reloads a certificate with any name

Found by an independent tester (a model), by reading, and then reproduced. New connections to the coordinator failed until the file was corrected.
[Selection by name](../certificate-selection.md) fixed it.

**Cause.** A coordinator has no advertised host, so it does not know which name its nodes expect.

**Failed fix.** 8c124de required a name in common with the current certificate. A second tester showed that a coordinator which had started with a misnamed
certificate then refused the correct one, and the fix was undone. To require the host of `--listen` would refuse valid renewals. Learning the name from the nodes was not tried.

**Test.** `coordinator_refuses_a_certificate_without_any_of_its_names` and `coordinator_refuses_a_certificate_that_keeps_only_an_unused_name`.

## A second fix that was undone

1e0e8a0 learned the names from the connections. A client that uses an IP address sends no name, so it took the socket's local address.
An independent tester (a model) showed that a coordinator behind address translation then refuses a correct renewal.
