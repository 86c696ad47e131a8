# A closed connection to a live LMCache server leaks pages

Found by an independent tester (a model). Open.

**Symptom.** With `lmcache_driven`, a proxy closed the engine's connections 30 times under load. 7 requests hung and 92% of the pages leaked, so every long prompt timed out.
No answer was wrong. LMCache without kvfence also hangs and leaks.

**Cause.** The requests and answers in flight are lost. The server id is unchanged, so [their pages stay pinned](bug-lmcache-lost-answers.md).

**Rejected fixes.** These were rejected by reading LMCache's code. Each could free a page that the server still accesses, which gives a wrong hit.

| Fix | Why it is unsafe |
|---|---|
| A timeout, or a release at the disconnect | The server can have the transfer in its queue |
| A later transfer's answer as a barrier | The server selects a thread by the ZeroMQ identity, which changes at a reconnect |
| A query for the running transfers | A request can still be in the old connection's buffers |

A safe fix numbers the transfers, and has the server revoke a number and wait for its device copies.

**Test.** `test_pages_are_freed_after_a_closed_connection` is an expected failure.
