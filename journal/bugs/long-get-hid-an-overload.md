# One get with a long timeout hid an overload

- **Found by** an independent tester (a model).
- **Symptom.** Beside one restore with a timeout of 60 s, a threefold overload was not refused: 454 of 471 restores with a timeout of 2 s ended as `deadline`, and none was complete.
- **Cause.** The [overload gate](../overload-gate.md) measured only by the oldest get, and with that get's timeout.
- **Fix.** It also measures by the oldest first get of each call with a shorter timeout. A first get's `max_wait` shows its call's timeout. Its remaining time would not, and would make the last get of any slow call show an overload.
  In two runs, 0 and 7 of 471 restores now end as `deadline`, and 138 and 144 are complete.
- **Test.** `overload_is_refused_beside_an_older_get_with_a_long_timeout`.
- **Cost.** A call with a short timeout can begin an overload for all readers, also behind older gets with long ones.
