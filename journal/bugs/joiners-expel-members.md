# New nodes that could not reach the members expelled them

**Found by** an independent tester (a model). 21 new nodes reached etcd and each other, but not the 3 members. All members left as unreachable, and all 800 blocks were lost.

**Cause.** Only a node's 8 successors checked its address, and all of them could be new. The member left without asking anyone else.

**Fix.** A member without a check for 4.5 s asks 8 other members for one after each heartbeat, the oldest first. It leaves only after 9 s without any. The request exists in 0.4.0.

**Rejected without a run.** Ignoring the reports of joiners would not help in a partition between zones, and an unreachable member with only joiners as successors would block them for good.

**Cost.** 8 requests a second from a member that gets no checks, in rings of over 9. An only member still leaves if none of several joiners reaches it.

**Test.** `members_stay_beside_many_joiners_that_reach_only_each_other`.
