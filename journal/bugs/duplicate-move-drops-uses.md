# A move to a node that had the block dropped its uses

- **Found by** an independent tester (a model).
- **Symptom.** A node joined, served hot prompts and drained. The previous holder then evicted 40 of 184 blocks that had been restored 20 times, and kept 432 unread ones.
- **Cause.** A move of a present block merged its placement and its age, but not its popularity or its history of uses.
- **Fix.** The copy in memory takes the higher counts and the later use. A maximum, and not a sum, because both copies share the uses from before the first move, and an offer can be repeated.
- **Test.** `copy_that_the_receiver_already_has_takes_the_uses_of_the_drained_one`.
- **Remains.** A copy that the receiver has only on disk keeps no counts.
