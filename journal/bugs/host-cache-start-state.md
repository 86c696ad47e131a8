# The host cache kept the state of its start

Found by an independent tester (a model). After its token file was replaced, a client neither used nor rechecked the new tenant's copies, so purged bytes stayed for 60 s.
A client that was created at the thread limit never got a host cache, and neither did later clients of that process.

**Cause.** The list of tenants was read once, and the cache's thread had one attempt to start.

**Fix.** The list follows the token at the next call and at each round of rechecks. Each round, and each new client, also starts a missing thread.

**Test.** `test_cache_follows_the_tenants_of_a_replaced_token_file` in `python/tests/test_host_cache.py`, and `thread_that_could_not_start_is_started_later` in `kvfence-host-cache`.

**Cost.** A read lock for each access.
