# A bad frame from any sender kept an unreachable member in the ring

**Found by** an independent tester (a model), as a regression of [the fix for resetting proxies](closed-connection-passes-address-check.md). A firewall dropped the peers' packets to one member, and a health check sent it
an HTTP request every 5 s. After 70 s it was still ready, and a joiner was not.

**Cause.** A member that had closed any connection, for a frame or TLS error or at its connection limit, ignored all reports for 9 s. That included reports of timeouts, which a closed connection does not explain.

**Fix.** Checkers report a closed or reset connection with one fixed cause, and a member's own refusals excuse only that cause. The record's format is unchanged. Checkers of 0.4.0 never report a closed connection.

**What remains.** A member behind a proxy that closes every connection stays while it also gets bad frames past that proxy, as in 0.4.0. It cannot tell them from peers with other TLS settings
(`http_request_does_not_count_as_a_refused_peer`).

**Test.** `node_whose_checks_time_out_leaves_although_it_closes_the_connections_of_other_senders`.
