# A client that only stores waited two deadlines on a paused node

Found by [an independent check](../location-check.md) (a model).

**Cause.** Only reads had a stall timeout, because a store's request can wait behind its own payload. Stores waited for the connection's timeout of 2 s.

**Fix.** The stall timeout applies to a reserve that follows no payload to its node. With payload under way, it applies once the calls of that payload have ended, and after at least 800 ms.
Acknowledged payload now counts as progress, so a slow link that drains the socket is no silence.

**Tests.** `store_that_begins_in_a_pause_uses_a_substitute_after_the_stall_timeout`, `pause_within_an_upload_delays_only_that_store`.

**Cost.** One `ioctl` in each tick of a connection with unacknowledged payload. A pause of over 200 ms now moves a new store to a substitute, which later hands the blocks over.

**What failed.** Giving up after 800 ms also within a running store left 36 of its 127 blocks `unknown`, because a call commits a block on no second node. A store with time left therefore waits
(`store_with_time_left_outlasts_a_pause_within_its_upload`).

## A late node still delays stores with a maximum age

A writer asks every candidate for the ages of its copies, also one that it avoids as late. Take two runs in which node N answers after 150 ms. In A it has no copy, and in B it has one that is about to expire.
Before N's answer, the writer and all other nodes see the same in both. A commit before then gives the new copy an age of zero in both, so in B it outlives the maximum age.
The wait is thus the price of that promise. It ends with N's answer, or after `stall_timeout`. This argument has not had an independent check.
