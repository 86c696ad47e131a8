# The simulation's check of moves ignored clock drift

Found by the random schedules, after a change of the client had shifted them. One seed reported `MovedAfterLease`.

**Cause.** The check was wrong. The sender's clock ran 4% fast and the receiver's 4% slow, so the receiver accepted a grant 0.23 s after the lease had ended on the sender's clock.
The lease's margin exists for that case, and no peer could remove the sender yet.

**Fix.** The check counts the lease on the receiver's clock. It is unchanged if that clock is not the slower one, and `MovedAfterRemoval` is unchanged.

**Test.** `each_defect_is_detected` still finds `IgnoreSenderLease`.
