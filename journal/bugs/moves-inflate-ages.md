Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# Moves made blocks expire early

Found by an independent tester (a model), in [the exchange of ages](duplicate-age.md). After three joins 0.6 s apart, 200 of 1,600 blocks missed at 18 s of a maximum age of 24 s.

**Cause.** A report added 2 s for its transit, and the probe's answer lacked a twelfth of the remaining age. The copies that moves leave behind passed both margins on, so they added up.

**Fix.** A report adds 4 ms, and is repeated with twice the margin until that covers its round trip. The probe's twelfth is added back, also for a put, whose inquiry reaches a joiner that already has the block: as in a move, the expiry's own margin covers the drift of each clock.

**Test.** `an_exchange_of_ages_does_not_make_the_oldest_copy_older` in `tests/cli/max_age.rs`. The test of a duplicate put there relied on that twelfth, and now compares
the remaining ages of both copies.

**Cost.** A slow peer gets each batch's first report several times.
