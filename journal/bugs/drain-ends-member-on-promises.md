# A drain in a ring of two ended the epoch of the other node

**Found by** an independent tester (a model). After an outage of 9 s, one node stayed without the store, on the other's promises. The other got SIGTERM and drained to it.
The receiver was fenced 17 s after the signal, and 0 of 200 blocks hit.

**Cause.** A stopping remover gave its [long promise](remover-stops-in-an-outage.md) only if it lacked the store itself. A drain that waited for its whole timeout had hidden that, until [overdue drains](drain-beside-old-rings.md) ended after 6 s.

**Fix.** It also gives that promise to a member for which a shared outage continues. That is the condition under which it renews its short promises without a limit.

**Cost.** None for purges, which already wait for such a member. A member of 0.4.0 asks for no long promise, so it still loses its lease when its only remover has left.

**Test.** `member_that_stays_in_an_outage_keeps_its_epoch_after_its_only_remover_has_left`.
