# Half of the ring dropped its blocks after a short outage

**Found by** an independent tester (a model). After an outage of 2 s, 3 of 6 nodes stayed without the store, and 93 of 200 blocks were lost.

**Cause.** Each of the three needs 3 promises from its 5 removers. The nodes with the store stopped promising 6 s after the interruption, and the other two were one too few.

**Fix.** A remover renews its running promises while their nodes are silent, at least two, and half of itself and its predecessors. Once fewer remain, it stops, and they are removed as before. The model allows any promise at any time.

**Cost.** That half holds up joins and purges for up to 275 s, as a majority does. In a ring of over 9, each remover counts only its 8 predecessors, so near one half some nodes still drop their blocks.
Promising to any such node was [tried and undone](staggered-end-of-an-outage.md).

**Test.** `half_of_the_ring_keeps_its_epochs_without_the_store_after_a_short_outage`.
