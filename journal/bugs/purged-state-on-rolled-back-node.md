# A node that was rolled back to 0.2.0 took purged state

Found by an independent tester (a model). After a purge, one node restarted on 0.2.0 beside new clients, and 292 of 2,000 blocks with an earlier state time hit again.

**Cause.** That release reports only the purges that its process has applied, and the client took no report for no purge. Later nodes count their start as one.

**Fix.** A node that reports no purge time gets no state with a state time. The manual now gives the order of a rollback.

**Test.** `earlier_release_that_reports_no_purge_time_gets_no_state_with_a_state_time`.

**Cost.** New adapters store nothing on such a node. The documented order never combines the two.
