# Short-lived clients never erased unconfirmed copies

- **Found by** an independent tester (a model).
- **Symptom.** With a new client every 10 s and no token for the tenant, all 40 copies remained in the host cache after 100 s.
- **Cause.** Each process began its own grace period of 15 s.
- **Fix.** A spare word of the file sums the time for which consecutive sweeps, of any process, have kept unconfirmed copies. At 15 s, the next sweep erases them.
  A time without clients counts as at most one sweep interval, so a restarted client still keeps the copies that it confirms. Older clients ignore the word.
- **Test.** `successive_processes_share_one_grace_period` in `maintenance/tests.rs`.
- **Cost.** Two more small reads for each file and sweep.

## The grace period added to the 62 s

An independent tester (a model) then measured 76.7 s, although a client ran all the time: the shared 15 s began when a copy timed out.

- **Fix.** A grace period starts only at the first sweep after 20 s without one. A running client rechecks a copy within 35 s, so a shorter interruption cannot let a valid copy reach its 60 s.
- **Test.** `process_that_directly_follows_another_starts_no_grace_period`.
- **Cost.** A client that starts beside one without its token gets no extra time for copies that are about to time out.

## Clients that lived for under 0.5 s asked no owner

An independent tester (a model) measured 57 s from a purge to the erasure, instead of 38 s, with a new client every 0.3 s.

- **Cause.** The first round of rechecks started after 0.5 to 1.5 s.
- **Fix.** A further round starts as soon as the client has a ring and its cache has attached, and after 0.5 s at the latest. With clients of 0.2 s, the erasure then took 14 s instead of 54 s.
- **Test.** `client_that_lives_for_200_ms_starts_a_round_of_rechecks`. It replaces an expected failure that counted reads of the ring, and counts the requests for a copy that is due.
- **Cost.** One more scan of the cache's index for each client. A client that finds due copies connects to their nodes about 1 s earlier.
