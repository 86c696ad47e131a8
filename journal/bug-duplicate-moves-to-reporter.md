# A moved duplicate outlives a new maximum age

Found by an independent tester (a model). **Open;** no fix was tried. A link was down for 3.5 s while an age of 14 s was set. After a drain, 80 blocks hit at an age of over 20 s; after a join, 8.

**Cause.** From the code: a node does not keep its own reports, so a duplicate that it pulls inherits nothing. A joiner gets no report that was queued before its join; no test shows that variant.

**Test.** `duplicate_that_moves_to_the_reporter_before_its_report_arrives_inherits_the_age` is the expected failure.
