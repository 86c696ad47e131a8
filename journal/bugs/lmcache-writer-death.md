# An engine's death left a wrong chunk in LMCache's shared memory

Found by an independent tester (a model). With `lmcache server --shm-name`, 6 of 16 kills of an engine left a wrong hit for engines behind another server.

**Cause.** The engine copies into chunks that the server has reserved. When LMCache releases a lost engine, it publishes those reservations as if they were
committed, and the plugin stores their bytes.

**Fix.** The plugin refuses a server that offers its memory to engines. Discarding the reservations instead would leave the late write of a paused engine.

**Test.** `test_server_that_shares_its_memory_with_engines_is_refused`.

**Cost.** Such a server must drop the flag, and its engines then send their chunks inline, as they do by default. The time of that copy was not measured.
