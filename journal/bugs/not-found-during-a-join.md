# A kept block was `not_found` during a join

- **Found by** an independent tester (a model).
- **Symptom.** In 23 of 24 joins of full nodes, 66 to 147 of about 41,000 calls ended at a block that a member always had.
- **Cause.** The joiner answered first. The block then moved to it, and the full sender evicted its copy before it answered. No change of the ring restarted the search.
- **Fix.** If one of a block's candidates is not `Active`, the targets are asked once more after all candidates have answered. A block that the sender no longer has is on its target by then. This covers drains too.
- **Options.** Repeating the question in a stable ring would also cover a substitute that hands a block over and evicts it within one search, but add a round trip to every miss.
- **Tests.** `block_that_moves_to_a_target_after_its_answer_is_found_although_the_sender_has_evicted_it`. `miss_asks_each_candidate_once_and_only_targets_beside_a_move_twice` replaces
  the test that allowed one probe for each candidate, and requires the exact number for each node.
- **Cost.** One round trip for a miss beside a joining or leaving member.
