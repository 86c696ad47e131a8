# A rolling restart fired the ring alert

Found by an independent tester (a model). `KvfenceRingDisagreement` fired 5 minutes into the restart of 24 healthy nodes.

**Cause.** The rule compared samples that are up to a scrape interval apart, and the ring changed more often than that.

**Fix.** It fires if a serving node lacks a revision that some node had 2 minutes ago.

**Test.** `KvfenceRingDisagreement in a rolling restart` in `deploy/prometheus/alerts_test.yml`.

**Cost.** A real disagreement fires after 7 minutes instead of 5.
