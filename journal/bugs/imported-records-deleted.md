# A returning node deleted imported blocks without offering them

- **Found by** two independent testers (models).
- **Symptom.** After a join during its absence, or with half of its weight, a node deleted 200 to 390 of about 2,200 imported blocks.
- **Cause.** A scan removes each copy of which the node is no candidate, because a handover has preceded that. An imported copy was in none.
- **Fix.** Such a copy is offered to its first target, and deleted at its receipt. Its commit id shows that it is imported. No join waits for it, but a drain does.
- **Tests.** `returning_node_offers_the_records_that_joins_have_excluded` and `written_block_is_a_hit_once_the_ring_has_settled`.
- **Cost.** The block is `not_found` until it has moved. The simulation's `MisplacedCopy` had demanded the deletion, and now allows imported copies until the ring has settled.
