# A maximum age of `30M` lasted 30 months

Found by an independent tester (a model). The node accepted it and logged `78900480s`, although it refuses `24H`.

**Cause.** `M` is the only capital unit of `humantime`, and means months.

**Fix.** Every duration flag without an upper limit refuses `M`, and names both meanings. The limits of the others already exclude a month.

**Test.** `an_error_in_the_file_names_its_cause`, and `maximum_age_in_months_keeps_its_released_value` for the upgrade step.

**Cost.** A file that meant months needs `months`, which b38aafd reads too.
