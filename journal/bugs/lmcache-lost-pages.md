# An engine loses pages when its LMCache server dies

Found by a model that read the code, and reproduced with a killed server. The pages of unanswered transfers stayed allocated until the engine restarted.

**Cause.** A paused server may still copy those pages, and the engine could not tell a pause from a restart.

**Fix.** The plugin answers a query with a random id of its process. When a server answers again with another id, the worker releases the previous one's pages.

**Test.** `test_pages_of_a_killed_server_are_released_after_its_restart` in `python/tests/adapters/test_vllm_lmcache.py`.

**Cost.** One query at the start and two at each recovery. The pages stay allocated while no server runs.
