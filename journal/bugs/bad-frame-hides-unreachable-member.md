# A bad frame from any sender kept an unreachable member in the ring

**Found by** an independent tester (a model), as a regression of [the fix for resetting proxies](closed-connection-passes-address-check.md). A firewall dropped the peers' packets to one member, and a health check sent it
an HTTP request every 5 s. After 70 s it was still ready, and a joiner was not.

**Cause.** A member that had closed any connection, for a frame or TLS error or at its connection limit, ignored all reports for 9 s. That included reports of timeouts, which a closed connection does not explain.

**Fix.** Checkers report a closed or reset connection with one fixed cause, and a member's own refusals excuse only that cause. The record's format is unchanged. Checkers of 0.4.0 never report a closed connection.

Behind a proxy that closes every connection, an HTTP request that got past the proxy still excused the member. A connection now counts as a refused peer only if its first byte is that of a frame or of a TLS handshake.

**An HTTPS check still excuses the member** (`https_request_does_not_count_as_a_refused_peer`). One that offers the protocol `http/1.1` could be told apart, which was not built. For one that looks like a peer, no fix exists. In run A, a peer with other TLS settings sends a `ClientHello`, and the member closes the connection. In run B, a proxy closes that peer's connection, and a health check sends the same bytes to the member.
The member, its peers and the store get the same messages in both runs. In A the member must stay, or no rolling change of the TLS settings could end. So it stays in B.

**Tests.** `node_whose_checks_time_out_leaves_although_it_closes_the_connections_of_other_senders`, `http_request_does_not_count_as_a_refused_peer` and `tls_server_tells_another_protocol_from_a_client_without_tls`.
