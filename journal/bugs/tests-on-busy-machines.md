# Five tests failed on a busy machine

Found by developers (models) at a load average near 80 on 32 cores. Each was reproduced beside busy loops, in single runs.

## The host cache's test was wrong

**Cause.** `clients_that_grow_at_once_leave_half_of_a_small_file_system_and_give_memory_back` dropped each insertion, and the next sweep freed its slot.
The cache was full only when growth outran eight sweeping threads. On 4 cores the test took 3 s, 32 s beside 8 loops, and timed out beside 40.

**Fix.** The insertions stay open until the cache is full, ten times in a row. The limits are unchanged. It takes 3.4 s on 2 cores beside 20 loops.
Without the growth lock, the old and the new test each failed in 5 of 5 runs.

## Three scenarios need their request rate

| Scenario | Loops on 2 cores: passed, failed | Failure | With `--request-rate 10` instead of loops |
|---|---|---|---|
| `purge` | 8, 24 | Hit rate of 83% after the start; 0 of 100 cached hits | 73%; 12 of 100 |
| `quota` | 24, 48 | Hit rate of 69% after the start | 83% |
| `identity-change` | 24, 48 | Hit rates of 23 to 46% under a new identity, for a floor of 50% | 44% |

**Cause.** A load thread makes one call at a time, so without CPU time it makes fewer. The periods and the replacement of prompts follow the clock, so more calls are
a prompt's first use. No invariant was violated. In `quota` and `identity-change`, every restore that was not cancelled hit or ended with `not_found`.

**Not changed.** Periods that wait for requests [were tried](../fault-testing.md#failures-on-a-busy-machine), and let a fault that slows the clients pass.
Each expectation now reports its number of calls and their wait for a core, which identifies this cause.

## The rolling restart needs CPU time for its load

`rolling_restart_under_load_causes_only_misses` passed beside 24 loops on 2 cores, and failed beside 48 on one. The median restore then took 578 ms of its timeout of 1 s,
the hit rate was 77% for a floor of 80%, and 4 calls were late while their threads had no core. That is the known issue of [late calls](late-calls.md), so the test is unchanged.

## A sixth test counted the start of an LMCache server

`test_abort_releases_the_locks_of_its_lookup` failed once on 5 oversubscribed cores. The server needed 30 s for its imports, which used up the 30 s that the test waits for its first store.
It and three similar tests now run one engine first, which waits for the server, as the other LMCache tests do. The timeouts and assertions are unchanged.

## The alert tests released a port and bound it again

Found by reading, and never seen to fail. They chose a node's admin port by binding port 0 and closing the listener, which [has failed elsewhere](../fault-testing.md#two-etcd-tests-that-lost-their-leases).
They now use `allocate_address`.
