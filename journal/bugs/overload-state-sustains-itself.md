# After one overload, bursts that fit keep being refused

**Open. Found by** an independent tester (a model). 16 hosts sent a burst of 1.05 s every 1.5 s, with a timeout of 2 s. After one overload of under 1 s, 19 to 25% of the restores still ended as `overloaded` 15 to 25 s later.
Without the overload none did, and 7c1b6325 refused about as many even then. A pause of one timeout ends it.

**Cause.** A client that has heard of an overload ends a prefix at an announced wait of a fifth of the timeout, and each such end renews that state.

**No fix was built.** Without the renewal, a real overload keeps ending and beginning, and [its p99](../overload-gate.md) is 331 to 409 ms instead of 282 to 322.

**Test.** `bursts_that_fit_their_timeout_are_not_refused_after_an_overload`, an expected failure.
