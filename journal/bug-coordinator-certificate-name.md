# A coordinator without `tls_server_name` reloaded a certificate with any name

Found by an independent tester (a model), by reading, and then reproduced. New connections to the coordinator failed until the file was corrected.

**Cause.** A coordinator has no advertised host, so it did not know which name its nodes expect.

**Failed fix.** 8c124de required a name in common with the current certificate. A second tester showed that a coordinator which had started with a misnamed
certificate then refused the correct one, and the fix was undone. To require the host of `--listen` would refuse valid renewals.

**Fix.** The coordinator learns the names from its authenticated connections, or from the last handshake while it has none. A new certificate needs each such name
that the certificate of that handshake had, so a misnamed certificate requires nothing. A client that expects an IP address sends no name. The connection's local address
stands for it, or, if the certificate lacks that, any of the certificate's addresses.

**Test.** `coordinator_refuses_a_certificate_without_any_of_its_names`, `coordinator_refuses_a_certificate_that_keeps_only_an_unused_name` and
`reloaded_certificate_needs_exactly_the_names_in_use`.

**Cost.** A change of the name needs a certificate with both names while nodes are connected with the old one.

**Open.** Behind address translation, no handshake shows which of a certificate's several IP addresses the nodes use. To require all of them would refuse valid renewals.
`server_behind_address_translation_refuses_a_certificate_that_keeps_only_an_unused_address` is the expected failure.
