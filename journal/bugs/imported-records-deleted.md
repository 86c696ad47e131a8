# A returning node deleted imported blocks without offering them

- **Found by** two independent testers (models).
- **Symptom.** After a join during its absence, or with half of its weight, a node deleted 200 to 390 of about 2,200 imported blocks.
- **Cause.** A scan removes each copy of which the node is no candidate, because a handover has preceded that. An imported copy was in none.
- **Fix.** Such a copy is offered to its first target, and deleted at its receipt. Its commit id shows that it is imported. No join waits for it, but a drain does.
- **Tests.** `returning_node_offers_the_records_that_joins_have_excluded` and `written_block_is_a_hit_once_the_ring_has_settled`.
- **Cost.** The block is `not_found` until it has moved. The simulation's `MisplacedCopy` had demanded the deletion, and now allows imported copies until the ring has settled.
- **Open.** `imported_records_that_joins_have_excluded_are_readable_before_they_move` is expected to fail. A reader asks only a block's candidates, which follow from the ring alone. To find these blocks, every miss of every client would also have to ask each returned node until its moves end.
  That was not built: it needs a new member state, and sends one node the misses of the whole ring, for blocks that were already unreachable during the absence.
