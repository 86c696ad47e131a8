# An invalid certificate replaced a valid one

Found by an independent tester (a model). After an expired or misnamed certificate was installed, every new connection failed, without an alert.

**Cause.** A reload checked only that the key belongs to the certificate.

**Fix.** A reload verifies the chain as a peer would, with the node's authorities and its server name or advertised host. The chart gives the coordinator both flags; without them it checks only the dates. TLS 1.2 is no longer accepted.

The tester's script later failed once, because its certificate was still valid in the second of the reload. A certificate must now stay valid for 30 s.

**Test.** `certificate_that_expires_within_seconds_is_refused` and `certificate_that_clients_would_reject_does_not_replace_a_valid_one`. `certificates_and_authorities_follow_their_files` now gives the node
the new authority first, as the manual does.

**Cost.** A certificate of a new authority waits until the node's authority file has it.
