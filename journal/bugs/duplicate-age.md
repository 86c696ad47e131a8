Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A duplicate outlived the maximum age

Found by three independent testers (models), in four scripts. Blocks that were stored twice were hits up to 6 s after their maximum age, when the scripts stopped looking.

## Cause

Only a reservation for a tenant with a maximum age asked the other nodes about their copies, and only that node used the answers.

- The duplicate moved on before a paused node answered.
- The tenant got its maximum age after both puts.
- The node with the first copy refused the question at its connection limit. [That fix](abandoned-moves.md) covers it.

## Fix

A node exchanges ages with all other members after each pull of a tenant with a maximum age, and for all of a tenant's blocks when its maximum age changes
(`age_reporter.rs`). It probes, as for a put, and it sends its own ages in the new `ReportAges`. A probe alone is not enough: the first copy can expire at the moment
when the limit is set, and a node that has yet to read the limit answers without an age. The maintenance therefore lists the ages before it releases a block, and a node
applies a report whether or not it has the limit. A report is repeated until the peer confirms it or leaves the ring.

| Other option | Verdict |
|---|---|
| Ask on every put of every tenant | Connects all pairs of nodes in clusters that never set a limit |
| Drop a tenant's blocks when it gets a limit | Loses confirmed blocks that the limit does not cover |

## Test

`a_maximum_age_that_is_set_later_counts_from_the_first_copy_even_if_that_expires_at_once` and `a_duplicate_that_moves_before_a_paused_node_answers_inherits_the_age`
in `tests/cli/max_age.rs`.

## Cost and limits

By calculation, each such block sends about 75 bytes to each other member, and takes 48 bytes of memory until the slowest has it. A reported age includes a margin for its
transit, from 4 ms to twice the round trip, so a block can expire that much earlier. A node of the previous release closes one connection from each new node, and gets no reports.

A new limit covers duplicates once the reports have arrived, and not if the first copy was evicted before.

## A duplicate in transit

Found by reading. A report could reach the receiver of a move before the block, and the sender after its offer, so the duplicate kept its age.
A node now keeps all reported ages for 2 minutes (`store/reported_ages.rs`), and applies one to a moved copy that existed at the time of the report.
Keeping only those of an open offer was rejected, because the report can also precede the offer.

The tests are `age_report_between_an_offer_and_its_get_covers_the_moved_block` and `age_report_covers_a_later_move_only_if_that_copy_existed_at_the_report`.

The table has at most 524,288 ages, by calculation about 40 MiB. At first it dropped the oldest one beyond that, and its block kept its age. That entry now moves to a sketch
of at most 32 MiB (`store/age_sketch.rs`), which returns an upper bound of the age. One bound for all dropped entries was rejected: it would expire nearly every block that moves within
2 minutes of a changed limit in a cluster of a million blocks.

The tests are `moved_block_inherits_an_age_after_any_number_of_later_reports` in `tests/cli/max_age.rs` and `overflow_makes_no_block_younger_and_few_blocks_older`.
The cost is that a moved block can get the age of another one, and expire early. After 1,048,576 reports, that test bounds the share at a sixteenth of the blocks in the sketch. It grows with further reports.
