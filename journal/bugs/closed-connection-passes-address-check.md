# A proxy that reset each connection hid an unreachable member

**Found by** an independent tester (a model). A member's sidecar accepted and reset all connections. After 60 s the member was still ready, and a later joiner was not.

**Cause.** An address check counted a closed or reset connection as passed, because a member can do that at its connection limit or with other TLS settings.

**Fix.** The checker cannot tell the two apart, but the member can. Such a check now fails, also in a TLS handshake, and a member that has closed a connection itself for one of those reasons ignores the reports, as an overloaded
one does. In the script, the member leaves and the joiner is ready after 12.4 s.

**Cost.** During an upgrade, a node of 0.4.0 leaves if all of its checkers are newer and it closes all their connections without an answer for 9 s.

**Tests.** `node_whose_address_closes_each_connection_leaves_unless_it_does_that_itself` and `client_with_tls_counts_as_refused_and_a_port_probe_does_not`. A unit test had asserted that a closed connection passes,
and now asserts that it fails.
