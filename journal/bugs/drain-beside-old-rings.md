# A drain lost its blocks in an outage of the store, or beside a member without it

**Found by** an independent tester (a model): beside one member on promises, a drain timed out and lost 9 of 200 blocks. In an outage of the store it lost all of them.

**Causes.** A node offered its blocks only after the store had confirmed its `Standby`. A receiver postponed each offer until it had read that ring.

**Fix.** Neither wait is needed, because each copy has a second target in the old ring, which readers ask and which stays a target after the node has left. After one member timeout, a drain is *overdue*:

- The node's own view has it as `Standby`. It refuses writes with `NotTarget`, so clients use the other target. Readers ask it for the same copies in any state.
- Its offers name revision 0, so each receiver, also one of 0.4.0, decides by its own ring. [The handover's induction](../handover.md) needed a newer ring only so that no duty returns to the sender, which now takes no copy.
- After `NotTarget`, the copy goes to its next target: the new first target of a split run is none in the old ring. After a second refusal it waits 2 s for each further attempt.

Without the store the node still waits for `--drain-timeout`, because its record would otherwise stay behind. It then logs a complete drain.

**Rejected without a run.** Revision 0 from the start would send split runs to second targets in the first second of every drain, and they would move twice.

**What remains.** Two nodes that stop in one outage are the only targets of some blocks, and lose those. A third node cannot take them, because no reader would ask it.
A receiver without the store also postpones the offers of a sender that has applied a later purge. Those copies then go to an idle target, as [for a slow receiver](drain-keeps-slow-receiver.md).

**Cost.** None in a drain of under 6 s. No message has changed.

**Tests.** `drain_keeps_its_blocks_in_an_outage_of_the_store` and `drain_keeps_its_blocks_while_another_member_serves_on_promises` in the simulation, and `drain_gives_its_blocks_to_the_targets_of_older_rings`.
Half of the drains in the handover's random histories become overdue at a random step.
