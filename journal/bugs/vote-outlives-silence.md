# A vote prevented promises for the rest of an epoch

**Found by** an independent tester (a model). Two of three nodes lost etcd for 7 s and recovered. When one of them crashed in an outage 20 s later, the other dropped its blocks, in 7 of 8 rings.

**Cause.** The third node had voted against both. Their next heartbeats cleared the votes in the store, but its ledger kept them while the records existed, and refused all promises.

**Fix.** The ledger keeps the number of the heartbeat that a vote is conditional on. It forgets the vote 6 s after it has read a later one, in one epoch.

**The first idea was unsafe.** If the vote is forgotten at once, a restore can bring it back while the remover promises, and a second remover then completes the quorum. The model finds that run (`ForgetVoteAtOnce`),
and one for a vote that is still stored (`ForgetStoredVote`). After 6 s such a restore gives every other node a gap, which is also why a replaced list of removers counts for that long.

**Cost.** None. An outage within about 7 s of the recovery still meets the vote.

**Tests.** `cleared_vote_does_not_prevent_promises_in_a_later_outage`, `vote_counts_until_a_restore_of_it_would_leave_no_voter`, and the model's `fencing_holds_if_a_remover_promises_again_after_a_cleared_vote`.
