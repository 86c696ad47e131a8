# Fault testing

## Problem

A stale or uncommitted block of stand-in state holds correct bytes, so comparing bytes cannot fail on a broken commit
or a broken lease. A cache that always misses passes it too. And on a loaded machine, a call can be late because its
process had no core. [docs/testing.md](../docs/testing.md) describes the resulting checks.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Which put does a hit come from? | The attempt's id is mixed into the block's bytes. | A digest of every put and hit: 8 more bytes a hit, and equal bytes would still not tell attempts apart. |
| Was the commit sent? | A proxy parses the client's frames. | The client's own status: a killed writer reports nothing, and a client bug would hide itself. |
| When was an epoch removed? | The first confirmed ring without it, polled from every node every 10 ms. | The clients' rings, which are under test. |
| When was a hit accepted? | The latest of the call's start, the end of a known silence of its node and, for a call with one source, its end less 50 ms. | The call's end alone: a block can be accepted long before another node times out. |
| Was a late call's process running? | `schedstat` of each thread, and the gaps of a 5 ms timer. | A wider limit. |
| How does the checker stay bounded? | Prompts leave the workload within a minute, so attempts can be judged and forgotten. | A fixed set of prompts, whose attempts stay relevant forever. |

## Totals

26 runs of 11 scenarios, on the embedded coordinator and on etcd, with `--block-bytes 128 --request-rate 20000` and
`--threads 32` or `64`, mostly `--short`, on a shared 32-core machine. The code was that of 3cd5eb9.

| Calls | Hits compared | Of them, on `unknown` puts | Epochs removed | Violations of I1 to I7 | Calls past deadline + 50 ms |
|---|---|---|---|---|---|
| 7,605,877 | 103,556,995 | 400,169 | 50 | 0 | 0 |

Those runs are mostly reads: 239,906 blocks were committed and 13,140 ended `unknown`. A hit costs about 25 µs of CPU
across client, proxy and node.

The five fuzz targets ran for 60 s each under AddressSanitizer, without a finding: `membership_records` 1,394,507
inputs, `messages` 743,955, `credentials` 651,709, `traces` 515,902 and `frame_stream` 115,534.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A store that began before a purge committed after the purge had returned, if its reserve arrived late. A purge revoked only the reservations that already existed. | `put_that_began_before_a_purge_does_not_commit_after_it`. The `purge` scenario had passed, because it delayed only commits. | 63ab526: the node reports the time since its last purge, and an older call aborts. The time is not kept per tenant, so a purge also refuses other tenants' stores that are in flight at that moment. |
| Under LRU, 32 evictions from a 128-block chain left a prefix of 0 blocks, because the head was the oldest. | `chain_loses_its_tail_first_and_a_missing_head_can_be_stored` | 46297b7: the default policy evicts deeper blocks first, and at least 96 remain. |

## Can the checks fail?

`scripts/check_mutations.py` first disabled 23 protections, in 28 pairs of a mutation and a check. All 28 were caught, and every
check passed on the same build with nothing disabled. The first run missed three:

- Without the ring check, a mock node's late answer was still refused. A new ring also closes the connections of removed
  epochs, so the mutation now disables both.
- Without the client's lease check, `node-pause` passed. The paused client did not keep its old ring: the other nodes'
  notices waited in its sockets. The proxies now hold those connections.
- `trickle` passed for a like reason, and because a frame header took longer than the stall timeout to arrive. Its
  transfers never outlasted the epoch, and its evidence, any fenced read, was too weak to show that. It now requires a
  transfer that was under way while the lease ran and that ended fenced.

So both scenarios had passed without reaching the situation that they were written for.

For protocol version 2 the script has 31 protections in 41 pairs. The mutation `revalidation` reuses an earlier probe's answer, and
fails four scenarios: after a purge, a rewrite, a pause and a maximum age. All are caught. Two were missed at first:

- A key without the model version gave no wrong hit, because the node's index now compares the whole namespace. The scenario's
  mutation disables both, and a test catches the first alone.
- The mutation of the host cache's size changed a limit that the next statement overwrote. Moving it to another scenario seemed to
  help, but that run only met the brief excess described below. The mutation now doubles the limit at its source.

## An expectation that was right

A soak run failed its floor of 85% with a hit rate of 71%, measured 1.5 s after a trickle had ended. Clients avoided a slow
node for 2 to 16 s by design, so the test was taken to be wrong, and the harness was made to wait for the announced hold.
It then failed again in CI, with 72%; that run's history was not kept, and the likely cause is a verdict that came just after
the harness had looked. The fault was the product's: it kept a recovered node unused. The hold is now 500 ms
([failure-detection.md](failure-detection.md)), and the harness does not wait at all. The floor never changed.

## The first 30-minute soaks

All four runs reported one to three violations of I2: a hit on one of a process's first three puts, whose commit no proxy had
seen. The fault was the checker's. It ordered a file by the time of its previous record, so the first call of a writer that
started minutes into the run was checked at the very start, and expired every attempt that was open. Runs under two minutes
expire nothing, which hid it. A unit test now reproduces it. The same four histories have no violation of any invariant under
the corrected checker.

One of the four still fails the trend check: p99 went from 1.5 to 7.2 ms. It switched between those two levels five times,
starting at 18 s, while descriptors stayed at 242. That virtual machine lost 444 s of CPU time to its host, and the flattest
run lost 41 s. The losses were not recorded over time, so that is the likely cause and not a proven one.

Four more, at 3212a17, recorded the losses. Under the corrected checker none violates an invariant, and three are flat. In the
fourth, p99 was 1.1 to 1.6 ms in three quarters that each lost at most 5 s, and 4.2 ms in the last, which lost 126 s.

Four soaks at 4e132ca, two on each store, passed: 3.6 million calls, 56.7 million hits compared and 308 epochs removed. From
the second quarter to the last, resident memory grew by at most 2 MiB and descriptors did not grow. The quarters' median p99
ranged from 1.4 to 4.5 ms, and each value above 2 ms fell in a quarter that lost 36 s or more to the host.

## A proxy that stayed down

Running each short scenario 24 times on virtual machines gave one failure in 624 runs: after a rolling restart, no client reached
two of the nodes. It looked like a fault in the readmission. Logging the harness's system calls showed that its proxy could not
bind its port again, because the node that it was spawning still held a copy of the closed listener. With several runs at a
time, 19 of 288 runs failed, exactly those with that error. The proxy now stops the listener first, and 240 of 240 passed.

## Two etcd tests that lost their leases

`leader_pause_fences_no_node_even_without_promises` and the test of a lost quorum once failed together, which looked like a
stall of the machine. The first failed again in 1 of 24 runs beside other etcd tests, and in none of 185 runs alone. Slow disk
writes and repeated elections were wrong guesses: alone, every node kept 1.7 s of its lease or more. So was a survivor that
answers "no leader" too early: no node lost its epoch in 84 losses of quorum.

The harness chose etcd's ports by binding port 0 and closing the listener. With several tests in one process, a member then
found its port in use in 7 of 224 starts. The other two members elected a leader, so the start succeeded, and the pause
that the test injected ended the quorum. Killing one member after the start gives both recorded failures. Members now get
ports below the ephemeral range, with no failed bind in 221 starts, and a start fails if any member has exited. The two tests
were not seen to fail in the same run again.

## A trickle that the clients gave up

At 4a1f164, one `trickle` run in 55 on 2-core virtual machines violated no invariant but did not reach its situation: no transfer of
the slow reader was under way at the sampled time. The proxy sends a piece every 62 ms, and a client gives up on a node after 200 ms of
silence. So one stall of the harness's process ends every transfer at once, long before the lease does. The client is right, and the
scenario relied on being scheduled. That run's history was not kept, so the evidence is a reproduction, with SIGSTOP to the harness:

| Stop, and its time after the slow reader's start | d1ccfc7: transfers that ended fenced | With a long stall timeout for the slow reader |
|---|---|---|
| None | 28, 29, 29 | |
| 250 ms, at 1 s | 2, 6, 6 | 29, 30, 31 |
| 250 ms, at 1.25 s | 0, 0, 0: failed | 29, 30 |
| 450 ms, at 1.1 s | 0, 0, 0: failed | 21, 24 |

The condition is unchanged. The scenario's first phase still has the default stall timeout.

## Host caches

| Question | Choice | Rejected |
|---|---|---|
| How are both read paths covered? | Every second client of a process has no cache. | Each scenario twice, which doubles the time. |
| How large is the cache? | 2,048 blocks for about 3,000 in use, so that slots are replaced. Scenarios that need cached hits of a second tenant have four times that. | One size: beside the more popular default load, the second tenant got 1% of its blocks from the cache. |
| What shows a copy that was not revalidated? | A hit from a paused node, or on an attempt after a later one committed the same block under the same epoch. | Purges and epochs alone: a copy of an evicted block has correct bytes and violates neither. |
| When does a maximum age start? | At the earlier of the store's acknowledgement and the end of the first hit. | The store's end alone: an `unknown` commit can be applied later. |
| What bounds a client's memory? | The old limit for its private memory, and the configured size for the cache's files. | A higher limit on resident memory, which would hide a leak of that size. |

The first limit for the cache's files was their size plus one block for each process. Two scenarios exceeded it in one sample each, by
4 KiB and 384 KiB. The limit was wrong: a process allocates up to an eighth of the room that it measured, and others can fill that room
meanwhile, as the cache's documentation says. It now applies to the least size in 2 s, and each sample may have one such step for each process.

`corruption` required an `unavailable` block after cut responses, but the client now repeats such a read. It keeps that condition at a
rate of cuts that also hits the repetition, and requires a hit rate of 70% at the old rate.

A load's purges first ran one after the other, and one process completed none in a run with a paused node. A purge whose seed stalls
after it was chosen lasts until its timeout, which is the likely cause. The load now starts purges without waiting.

## The upgrade from d1ccfc7

`scripts/check_upgrade.py` replaced four nodes on etcd one by one, under load from both releases, with the old release's token. Each
release's command purged twice, three of the four times in a mixed ring. Each release's checker read its own clients' history.

| Clients | Hits compared | Blocks with `version_mismatch`, in restores | Violations |
|---|---|---|---|
| d1ccfc7 | 83,470 | 91,747 | 0 |
| 0.2.0 | 248,296, of them 238,079 cached | 41,468 | 0 |

As a control, purges that never happened were added to the old clients' history, and the checker reported 1,046 violations.

## A clock that stepped

A full `tls` run on etcd reported 30 violations of I3: a writer had commits 2.4 s after their epochs' removal. The harness had killed that
writer 27 s before the removal. Each process tied the monotonic clock to the wall clock at its own start, and a node's log shows that the wall clock
was by then 31 s ahead of the harness's time. Load processes now take the offset from their harness.

Three short scenarios failed in the same minutes, with hits past a maximum age or from a paused node. In each, the processes that started
last recorded stores that began 12 or 28 ms after their own commits had reached a proxy. With that offset subtracted, all three histories pass.

## Failures on a busy machine

Both runs shared 32 cores and a disk with a load average of about 50, and neither violated an invariant.

- A full `node-crash` run on etcd had a hit rate of 84.2% for a floor of 85%, before its first fault. The load made about half of its calls,
  and a node lost its lease with no fault injected. A stalled disk under etcd is the likely cause.
- `purge`, pinned to two of those cores, had 12 of the 100 cached hits that it needs before the purges. Its reader made a fifth of its calls.

Both were reproduced later, with the short forms:

| Change | Before | After | Remedy |
|---|---|---|---|
| `purge` at a fifth of the request rate | 10 cached hits | 1,264 | The period waits for a number of requests, and not only for time |
| `node-crash` at 40% of the request rate | Hit rate of 91.2% | 96.6% | The same |
| `node-crash`, with every tenth `fdatasync` of etcd delayed by 1.5 s | 41.0%, and every node lost its lease | 97.9% | The tests' etcd does not sync |

A lower request rate alone does not explain 84.2%, which was the first guess.

The wait for requests was removed again, because it let a fault that only slows the clients pass. The periods have the fixed durations of 0.2.0, and all short
scenarios pass with them on an idle machine. They can fail when other work takes most of the CPU time.

A later run varied only the request rate of the short forms, with three seeds:

| Requests a second of each thread | `node-crash`: hit rate after the start (floor 85%) | `purge`: cached hits before the purges (floor 100) |
|---|---|---|
| 50, the default | 96.1 to 98.5% | 948 to 1,397 |
| 25 | 92.6 to 94.6% | 207 to 416 |
| 10 | 68.3 to 74.3% | 10 to 46 |

Prompts are replaced by the clock, so fewer requests mean fewer uses of each. A cached hit needs a store and a restore before it, so that count falls with about the square
of the rate. A fifth of the calls explains the failure of `purge` by itself, and `node-crash` also needed the lost lease. Pinned to 2 cores of a virtual machine, 20 runs
passed, with at least 95.9% and 470. One more did not start, because a node's port 23,791 was in use. An ephemeral range from 16,384 is the likely cause, so the
harness's fixed ports are now below that.

## Not covered

- Frozen and drifting clocks, which only the simulation has.
- A cutoff of one node's outgoing connections to its peers. The proxies cannot tell which node a connection comes from.
- Commits on the wire under TLS.
- Bit flips in the TLS records between nodes. The proxies flip the plain text of those connections.
