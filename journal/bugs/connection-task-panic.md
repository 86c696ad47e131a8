# A panic left a connection neither open nor closed

Found by an independent tester (a model), once, at the thread limit. The node's breaker stayed open.

**Cause.** A panic ended the connection's task before it reported the close. The state machine kept sending its ping to that connection.

**Fix.** The task catches the panic and reports `connection_failed`, so the requests are repeated on a new connection.

**Test.** `panic_closes_the_connection_and_reports_that` in the client's `io/connection.rs`.

**Cost.** None.
