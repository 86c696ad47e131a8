# One stall of the machine ended the search of `links`

- **Found by** measurements of release 0.4.0, in which three of six runs had a ratio of 0.38 or 0.39.
- **Cause.** A step that failed bounded the search for good, whatever had made it fail.
- **Fix.** The search ends only with a step that fails. If the last one passed, it tries 5% above its bound. The summary marks a run `DISTURBED` with each step that failed although the same or a higher load passed.
  Repeating the failed load was rejected, because the result would be the better of two attempts.
- **Test.** `the_search_continues_above_stalled_steps_and_reports_them`.
- **Cost.** One more step in some searches. A stall within 5% of the limit still looks like the limit.
