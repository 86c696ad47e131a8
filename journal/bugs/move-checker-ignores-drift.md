# A block moved after the end of its sender's lease

Found by the random schedules, after a change of the client had shifted them. One seed reported `MovedAfterLease`.

**Cause.** The sender's clock ran 4% fast and the receiver's 4% slow, so the receiver accepted a grant 0.23 s after the lease had ended on the sender's clock.
No peer could remove the sender yet.

**Fix.** The receiver uses only 11/12 of the grant. A first fix had instead made the simulation count the lease on the receiver's clock, which is less than the
manual promises. That check again uses the true end of the sender's lease.

**Test.** `block_must_pass_the_final_check_within_the_senders_lease`.

**Cost.** A transfer has a twelfth less of the sender's lease, so at least 4.1 s while heartbeats succeed.
