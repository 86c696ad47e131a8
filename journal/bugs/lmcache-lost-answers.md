# An engine waits for answers that its LMCache server has lost

Found by an independent tester (a model).

- **Symptom.** With `engine_driven`, a step whose server died blocked for at least `mq_timeout`. With `lmcache_driven`, an engine's requests once did not end within 60 s.
  A run with four restarts reproduced that as one step of 80 s, with an `mq_timeout` of 20 s.
- **Cause.** LMCache waits `mq_timeout` for each answer in turn, and ignores its heartbeat meanwhile. At a preemption, it waits so for each store in flight on each rank.
- **Fix.** These waits end when a heartbeat fails. That is safe, because the pages of an unanswered transfer stay pinned. In the same run the longest step is now 0.8 s, and 0.9 s with `engine_driven`.
- **Cost.** A step can still wait two heartbeat intervals. A transfer fails if the server misses one heartbeat.

The code showed four more ways to wait for an answer that never comes. None was seen in a run.

| Cause | Fix |
|---|---|
| The server dies again during a recovery, which blocks the heartbeat thread and so the release of pinned pages | That thread queries the server id in each interval |
| A lookup was sent to the previous server | The scheduler discards its lookups when the id changes |
| The server has reaped a paused or idle worker, answers its pings, and ignores its transfers | The plugin fails that worker's next ping, so that it registers again |
| One rank's transfer truncates the session's tokens, and another rank's handler raises | A session ignores a prefix of its tokens |

The tester also saw 31 of 47 pages free after a late restart. In the run that logged its state, the engine had not reached the new server yet.
Pinned pages are released in the first step after that, so an idle engine releases them with its next request.

**Test.** `test_vllm_lmcache_restart.py`, `test_one_ping_of_a_reaped_worker_fails` and `test_earlier_store_of_another_rank_does_not_truncate_the_session`.
