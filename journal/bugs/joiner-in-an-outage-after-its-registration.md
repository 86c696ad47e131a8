# An outage directly after a registration ends the joiner's epoch

**Found** in the project's own tests. The bug is open.

**Cause.** A joiner uses no promises until each member has a later heartbeat. In run A, the store fails before a member has read the join. In run B, the store is restored to the time before the join, and only the joiner is cut off.
In B the members have no gap, and complete a purge without the joiner, so its lease must end. The store gives it the same answers in both runs.

Only the members can tell the runs apart. Each of them would have to promise to complete no purge, which is a new message to the whole ring, and a new rule for witnesses. It was not attempted.

**Effect.** The joiner is still `Standby`, so it has confirmed no block. It joins again after the outage, and keeps giving promises meanwhile.

**Test.** `joiner_survives_an_outage_directly_after_its_registration` is the expected failure.
