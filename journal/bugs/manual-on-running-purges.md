# The manual overstated the refusal of state from a running purge

Found by an independent tester (a model). State from the last 0.9 to 6 s of a purge was stored, although the manual said that a running purge refuses it.

**Cause.** Nodes refuse state from as long as a purged block can hit. The purge returns later, after it has heard from every member. No purged state returned.

**Fix.** The sentence, which no release contained, now states that rule. The simulation's `state_time.rs` tests it.
