# A node with a shorter member timeout got no promises in time

**Found by** an independent tester (a model). One node had `--member-timeout 1s` and two had 6 s. It dropped its blocks in pauses of etcd, in 10 of 10 rings.

**Cause.** A remover promised only once its own heartbeat was 1.5 s old, and the other lease lasts 0.92 s.

**Fix.** A request for a shorter promise makes the remover send a heartbeat at once. It promises if that has no result after half of the requester's heartbeat interval.

**Rejected by calculation.** Comparing the age of the remover's last heartbeat with the requester's interval would grant three in four requests with a healthy store, so such a node would never be removed.

**Cost.** One more heartbeat for each such request.

**Test.** `member_with_a_shorter_timeout_outlasts_a_pause_of_the_store_and_is_removed_if_it_alone_is_cut_off`.
