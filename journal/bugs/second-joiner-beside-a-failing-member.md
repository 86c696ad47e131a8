# A second joiner stays unready beside a member that fails for both (open)

**Found by** an independent tester (a model). The first joiner was ready after 32 s, and the second one not after 55 s.

**Cause.** The two joiners are the only targets of some of the member's copies. Those copies [get no receipt](one-member-stops-joins.md), so the member's handover does not complete.

**Why it is open.** Once the second joiner is active, no reader asks the member for those copies. Ending the wait would lose them, so they need a relay through another member. That has not been tried.

**Test.** `second_joiner_becomes_ready_beside_a_member_that_cannot_exchange_blocks_with_either` is expected to fail.
