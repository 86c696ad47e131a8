# With TLS, a killed node was reported as `tls_failed`

Found by an independent tester (a model), in 5 of 8 kills.

**Cause.** The client reconnected while the listener of the exiting process was still open. The kernel then reset that connection, and each error in the TLS handshake became `tls_failed`.

**Fix.** A reset or a broken pipe in that handshake is `connection_failed`. An orderly close remains `tls_failed`, because that is how a node without TLS answers.
On real processes, none of 8 kills then gave `tls_failed`.

**Cost.** None. The log still names the handshake.

**Test.** `reset_in_the_tls_handshake_is_a_connection_failure`.
