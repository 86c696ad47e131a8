# A failed fallback was reported as `not_found`

- **Found by** an independent tester (a model), in a record of calls.
- **Symptom.** A restore with a timeout of 0.5 ms got `not_found` from a node that had joined 0.5 s earlier, although the previous owner had the block.
- **Cause.** The previous owner rejected the probe as expired, and the client took every failure of a fallback member for a miss.
  The same held for an overloaded, fenced or stalled one, and for one that was skipped because its breaker was open. A scan also kept only its last failure.
- **Fix.** Such a block gets that member's reason and name. It remains `not_found` only if the member has lost its blocks:
  it was removed, has another epoch, refuses connections, or has ended its drain.
- **Tests.** `fallback_member_that_rejects_its_probe_is_no_miss` and `silent_fallback_member_is_no_miss_before_or_after_its_breaker_opens` in `tests/client/failover.rs`.
- **Cost.** No request is added. While a fallback member fails, a block that was never stored also gets its reason.

## An unreachable host

- **Found by** an independent tester (a model). With ICMP host-unreachable for the previous owner during a join, 994 of 2,000 stored blocks were `not_found`, and hits afterwards.
- **Cause.** Every I/O error was `connection_failed`, which the first fix took for lost blocks.
- **Fix.** An unreachable host or network has its own reason, `host_unreachable`, which is no miss. All 2,000 blocks then had that reason.
- **Test.** `unreachable_fallback_member_is_no_miss`.
- **Cost.** Results and metrics have a new reason for errors that were `connection_failed`. The statuses and retries are the same.

**Open.** A fallback member whose connections a firewall or a proxy refuses or closes still gives `not_found`. The client sees the same as from a process that has exited.
No fix was attempted. `substitute_whose_connections_keep_closing_is_no_miss` is the expected failure.
