# A vanished client kept its connection for 15 minutes

Found by a review of the code (a model).

**Cause.** TCP sends keepalives only while no data is unacknowledged. Otherwise the connection lasts until its retransmissions end.

**Fix.** Accepted sockets have a `TCP_USER_TIMEOUT` of 60 s, like their keepalives. Connections to etcd do not, because a standby connection must outlast an outage.

**Test.** `accepted_connection_has_a_timeout_for_unacknowledged_data` in `handshake.rs` checks the option.

**Cost.** A client that is cut off for over 60 s reconnects.
