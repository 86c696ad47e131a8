Replaced by [the rule of location](../block-location.md). The code that this entry describes is in 78f19f5.

# A failed fallback was reported as `not_found`

- **Found by** an independent tester (a model), in a record of calls.
- **Symptom.** A restore with a timeout of 0.5 ms got `not_found` from a node that had joined 0.5 s earlier, although the previous owner had the block.
- **Cause.** The previous owner rejected the probe as expired, and the client took every failure of a fallback member for a miss.
  The same held for an overloaded, fenced or stalled one, and for one that was skipped because its breaker was open. A scan also kept only its last failure.
- **Fix.** Such a block gets that member's reason and name. It remains `not_found` only if the member has lost its blocks:
  it was removed, has another epoch, or has ended its drain.
- **Tests.** `fallback_member_that_rejects_its_probe_is_no_miss` and `silent_fallback_member_is_no_miss_before_or_after_its_breaker_opens` in `tests/client/failover.rs`.
- **Cost.** No request is added. While a fallback member fails, a block that was never stored also gets its reason.

## An unreachable host

- **Found by** an independent tester (a model). With ICMP host-unreachable for the previous owner during a join, 994 of 2,000 stored blocks were `not_found`, and hits afterwards.
- **Cause.** Every I/O error was `connection_failed`, which the first fix took for lost blocks.
- **Fix.** An unreachable host or network has its own reason, `host_unreachable`, which is no miss. All 2,000 blocks then had that reason.
- **Test.** `unreachable_fallback_member_is_no_miss`.
- **Cost.** Results and metrics have a new reason for errors that were `connection_failed`. The statuses and retries are the same.

## Refused and closed connections

- **Found by** an independent tester (a model). While a firewall reset the connections to the previous owner during a join, 2,742 of 6,000 lookups of stored blocks gave `not_found`.
- **Cause.** The client took `connection_failed` for the exit of the process.
- **Fix.** It is no miss, unless a draining member had already released its lease.
- **Tests.** `substitute_whose_connections_keep_closing_is_no_miss` and `refused_connection_is_a_miss_only_after_a_draining_member_has_released_its_lease`.
  Two tests required the wrong reason, and now require `connection_failed`: `draining_member_that_keeps_closing_its_connection_is_no_miss` and `unreachable_fallback_member_is_no_miss`.
- **Cost.** From the crash of a fallback member until its removal, absent blocks of its runs are `connection_failed`, as they are for a crashed owner.

**Open.** A draining member that only lacks its lease for a while gives `not_found`. Its rejection is the same as at the end of a drain, and a new kind of rejection would close the connections of released clients.
Reporting `no_lease` for both would turn the misses of the last seconds of every drain into failures. `draining_member_that_regains_its_lease_was_no_miss` is the expected failure.
