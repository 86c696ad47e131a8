# An upgrade stopped if no node could verify another's certificate

Found by an independent tester (a model). In a cluster whose nodes all lacked `tls_server_name`, an upgraded node was not ready after 80 s. It used to be ready after 60 s.

**Cause.** Each rejected certificate counted as evidence of [other TLS settings](bug-tls-mismatch-reports-ready.md).

**Fix.** A node that rejects a member's certificate connects to its own advertised address. If it rejects that certificate too, the failure is no such evidence.

**Test.** `certificate_error_is_shared_only_if_the_node_rejects_its_own_certificate_too`.

**Cost.** One more handshake after each rejected certificate. A node in such a cluster that cannot connect to its own advertised address still does not report ready.
