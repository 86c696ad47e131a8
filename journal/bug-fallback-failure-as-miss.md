# A failed fallback was reported as `not_found`

- **Found by** an independent tester (a model), in a record of calls.
- **Symptom.** A restore with a timeout of 0.5 ms got `not_found` from a node that had joined 0.5 s earlier, although the previous owner had the block.
- **Cause.** The previous owner rejected the probe as expired, and the client took every failure of a fallback member for a miss.
  The same held for an overloaded, fenced or stalled one, and for one that was skipped because its breaker was open. A scan also kept only its last failure.
- **Fix.** Such a block gets that member's reason and name. It remains `not_found` only if the member has lost its blocks:
  it was removed, has another epoch, refuses connections, or has ended its drain.
- **Tests.** `fallback_member_that_rejects_its_probe_is_no_miss` and `silent_fallback_member_is_no_miss_before_or_after_its_breaker_opens` in `tests/client/failover.rs`.
- **Cost.** No request is added. While a fallback member fails, a block that was never stored also gets its reason.
