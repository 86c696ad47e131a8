# `close()` missed a call that was just starting

An independent tester (a model) suspected it from the code, and a developer (a model) reproduced it.

- **Symptom.** A `SlotRing`'s buffer changed after `Client.close()` had returned: in 10 of 1,198 closes, with the ring's callback thread at idle priority on a busy core. After the fix it changed in none of 2,681.
- **Cause.** `close()` waits for the copies of the listed calls. A call was listed by the thread that had submitted it, and only afterwards. A ring starts calls
  on the callback thread, without the GIL. While that thread was preempted between the two steps, an I/O thread could begin a copy that `close()` did not wait for.
- **Fix.** The dispatcher lists a call under its lock, when it starts the call. So each call that precedes the close is listed, and a later one never accesses its memory.
- **Rejected.** Listing the call before its submission would let its end precede its start, and the state machine would then run a call whose memory is revoked.
- **Test.** `cancellation_of_all_calls_waits_for_a_call_whose_submitter_is_preempted`.
- **Cost.** One more lock acquisition for each call.
