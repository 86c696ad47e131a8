# A drain lost its blocks beside stalled writes

Found by an independent tester (a model). The uploads of 70 clients stalled for 3.3 s on the receiver, and a drain ended after 7.7 s without any of its 26 blocks.

**Cause.** The receiver declined a block for good if a limit on unfinished writes refused it, although such a limit ends with those writes. The sender's whole queue was declined within milliseconds.

**Fix.** The receiver asks for the offer again. If the pull's own reservations fill the limit, it first reads those blocks.

**Tests.** `drain_waits_until_stalled_writes_have_ended`, and `limit_that_persists_declines_its_blocks_and_does_not_stop_the_queue` for the bound.

**Cost.** Other tenants' blocks wait behind the offer. A tenant's blocks are therefore declined once no pull has reserved one for 10 s.
