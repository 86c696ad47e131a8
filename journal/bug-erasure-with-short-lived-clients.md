# Short-lived clients never erased unconfirmed copies

- **Found by** an independent tester (a model).
- **Symptom.** With a new client every 10 s and no token for the tenant, all 40 copies remained in the host cache after 100 s.
- **Cause.** Each process began its own grace period of 15 s.
- **Fix.** A spare word of the file sums the time for which consecutive sweeps, of any process, have kept unconfirmed copies. At 15 s, the next sweep erases them.
  A time without clients counts as at most one sweep interval, so a restarted client still keeps the copies that it confirms. Older clients ignore the word.
- **Test.** `successive_processes_share_one_grace_period` in `maintenance/tests.rs`.
- **Cost.** Two more small reads for each file and sweep.
