# One stream took all slots of a small ring

- **Found by** an independent tester (a model).
- **Symptom.** With 2 or 3 slots, a stream held all of them, and a later short stream got none.
- **Cause.** The limit of three quarters was rounded up.
- **Fix.** It is rounded down, to at least one slot.
- **Test.** `stream_holds_at_most_three_quarters_of_a_small_ring`.
- **Cost.** A stream has one slot less unless the count is a multiple of four. With two slots, its transfers no longer overlap with the caller's copies.
