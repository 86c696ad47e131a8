Replaced by [the handover](../handover.md). The code that this entry describes is in 78f19f5.

# A late age report expired fresh blocks

Found by an independent tester (a model). After a link between two nodes was down for 13 s, 88 of 4,000 blocks missed at an age of under 5 s, with a maximum age of 12 s.
All their earlier copies had expired before they were stored.

**Cause.** A [report](duplicate-age.md) is repeated until it arrives, and it applied to whichever block had the key by then.

**Fix.** A report or a probe's answer applies only to a copy whose age began while the reported one could be a hit: until its expiry, or until the report was
created if a changed limit had just expired it. `ReportAges` carries its delay for that. The network can also deliver a request long after its sender has
abandoned it, so the ages count from the arrival of an empty report, whose round trip the sender checks first.

**Tests.** `late_age_report_applies_only_to_blocks_from_before_the_expiry_of_its_copy`, `late_probe_answer_does_not_apply_to_a_block_from_after_the_expiry_of_its_copy`,
`duplicate_of_a_copy_that_lacks_a_report_inherits_the_reported_age` and `age_report_that_is_delayed_in_transit_does_not_apply_to_a_later_write`.

**Cost.** One more round trip for each report, and 8 bytes for each retained age. To allow for clock drift, the report of a changed limit also applies to writes in the
first twelfth of its delay. A report that has overflowed into the [sketch](age-sketch-expires-young-blocks.md) applies to each moved or probed copy from before its arrival.

`ReportAges` has a new field. No release has that message, but nodes of 63b01cd and of this commit exchange no reports: beside each other, they behave as beside b38aafd.
