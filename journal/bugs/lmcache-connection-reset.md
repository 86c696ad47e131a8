# A closed connection to a live LMCache server leaks pages

Found by an independent tester (a model). Fixed.

**Symptom.** With `lmcache_driven`, a proxy closed the engine's connections 30 times under load. 7 requests hung and 92% of the pages leaked, so every long prompt timed out.
No answer was wrong. LMCache without kvfence also hangs and leaks.

**Cause.** The requests and answers in flight are lost. The server id is unchanged, so [their pages stay pinned](lmcache-lost-answers.md).

**Rejected fixes.** These were rejected by reading LMCache's code. Each could free a page that the server still accesses, which gives a wrong hit.

| Fix | Why it is unsafe |
|---|---|
| A timeout, or a release at the disconnect | The server can have the transfer in its queue |
| A later transfer's answer as a barrier | The server selects a thread by the ZeroMQ identity, which changes at a reconnect |
| A query for the running transfers | A request can still be in the old connection's buffers |

**Fix.** The worker numbers its transfers, and repeats the unanswered ones with each heartbeat (`retransmission.py`). The server runs each number at most once, and gives
every copy the same answer, which includes the event of its device copies. Each transfer also carries the worker's lowest unanswered number, below which
the server forgets its answers and refuses a late copy. Revoking a number was the first plan, but it needs a second message, and the pinned pages make a late run as valid as an early one.

**Test.** `test_pages_are_freed_after_a_closed_connection` loses the request or the answer of a store or a load. `test_lmcache_retransmission.py` covers late copies.
