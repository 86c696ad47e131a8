# An LMCache server that restarts between two heartbeats ends all caching

Found by an independent tester (a model).

- **Symptom.** After a kill and an immediate restart, up to 57 of 127 pages stayed pinned, and the engine stored no further block.
- **Cause.** The recovery ran only after a failed heartbeat, and the new server answers the ping of an unregistered worker.
- **Fix.** Each heartbeat of a worker or the scheduler queries the server id, and fails once when it changes. The worker fails the previous server's transfers. An unanswered cutoff query, which blocked all later ones, is repeated after 10 s. The same script ends with 127 free pages, and stores resume.
- **Test.** `python/tests/adapters/test_vllm_lmcache_restart.py`.
- **Cost.** One query per heartbeat. Caching resumes up to two heartbeat intervals after the restart.
- **Related.** [Waits for lost answers](lmcache-lost-answers.md).
