# Independent check of release 0.4.0

A model that wrote no product code wrote [a recorder and a checker](../docs/testing.md#the-independent-check), and ran them once on 4f5b1c8e.
**None of 54.5 million hits was wrong, uncommitted, purged, expired or from a removed epoch. The run failed two rules:** the deadline, in six calls on starved machines, and the host cache's size, in one scan.
It was not repeated, and no rule was changed after its start.

**The question for several machines.** Do the promises hold at the brief's peak, with 48 nodes with disks and 400 clients, when the network between real kernels is partitioned,
loses packets or is slow? The one 32-core machine runs the test suite at the same time, and its scheduling delays would hide late calls and end leases.

## Method

- 48 virtual machines with 120 cores: 24 with two nodes each, three with etcd 3.4.23, an observer, and 20 with four processes of five clients. Half of those have a host cache of 128 MiB.
  50 further clients have restricted tokens, or a stall timeout of 100 s. The machines differ in speed, and their traffic passes through tunnels.
- **Scaled down:** blocks have 8 KiB, and a node has 96 MiB of memory and 512 MiB of disk. `--outage-limit` is 60 s, so that purges return between the faults; the other timeouts are the defaults.
- In the first 30 s, the main tenant asked for 31,531 blocks a second from 2,000 Zipf prompts, and stored 4,085. Half of its clients have a timeout of 1 s. The others have 8 s, and so wait for stalled nodes.
- Other workloads use the same tokens under 12 other identities: blocks of 2 MiB, stores that are cut short, a maximum age of 30 s, and two purged scopes. 40 processes at a time ask for one hot prompt of an expiring or purged tenant, to put replicas into those scopes.
  Nodes replicated 158,065 blocks, redirected 1.3 million, imported 1.5 million from their disks, and read 21 GB from them.
- Each put attempt writes bytes of its own. The observer reads the ring from etcd every 50 ms. The rules allow 100 ms between clocks, so a shorter breach can go unseen.
- Two purges had `--old-nodes-stopped`: the first, and one 26 s after the restore.

## Promises

| Promise | Source | Rule | Evidence | Result |
|---|---|---|---|---|
| Exact hits, hash chains, no crossing of versions, layouts or tenants | Brief, I1 | Every byte equals the recomputation | 54,541,144 hits; 16.4 million from host caches, 12,767 of 2 MiB, 271,285 of the new version | Held |
| Only committed blocks | Brief, I2 | The hit's attempt had begun, and was `committed` or `unknown`, or its writer died | 1.5 million aborted blocks. At the 8 deaths, 86 to 5,576 other blocks were in flight; over 4,000 at three. | Held |
| Fencing | Brief, I3 | No hit or commit after the epoch's removal, or from a stopped node. No epoch has two processes. | 8 calls stayed queued through the pause of 20 s, and about 1,700 through other faults. 40 nodes were lost at once. | Held |
| Removal after 5 to 9 s | Guarantees | etcd's own keys | 6.3 s after a pause, 6.2 s after a kill | Held |
| Leases outlast short pauses, failures of etcd, 5% loss and 1.5 s of delay | Membership | No epoch ends unless its fault permits that | The last column below | Held; finding 1 |
| No false miss | Guarantees | In the 15 phases that may lose nothing, no block of the 30 most popular prompts is `not_found` within 3 s after a hit | | Held |
| Deadline plus 50 ms | Brief, I4 | Every call | 1,826,208 calls; 33,528 reached their deadline | **Failed**; finding 3 |
| Buffers | I5 | A marker is intact 1 s after the return | Every restore and store | Held |
| Bounded resources | I6 | Limits and growth, from samples each second | At most 177 MiB and 881 descriptors for a node, 97 MiB and 430 for a client process | Held |
| The host cache's size | I6, host cache | The files' sum is within 5% | A scan every 15 s | **Failed**; finding 4 |
| Tenants and rights | I7 | No hit, miss or commit without permission; no other tenant's marker in any buffer | 20,059 calls without permission | Held |
| Expiry and revocation | Security | The same, from the expiry and from 1.5 s after the file's change | 5,088 and 5,230 calls | Held |
| Purge | Tenants | No hit of an attempt that began before a returned purge | 102 purges returned; 2.9 million hits in their scopes | Held |
| A purge waits for lost and hidden nodes | Membership | The same | Cut-off clients had 139,297 hits from lost nodes and 85,246 after the wipe. Purges returned after 73 s and 317 s. | Held |
| No purge completes beside a second ring | Membership | None begins and returns while a client uses that ring | 6,414 hits there; purges took 48 and 58 s | Held |
| Maximum age | Tenants | No hit 30 s after its commit | 1.0 million hits | Held |
| No plaintext on a drive; no damaged or old record is a hit | Disk | A search for markers and tenant names; the rules above | 800 scans of disks and checkpoints; 365 failed reads | Held |
| Erasure in host caches | Host cache | No header 2 s after the maximum age, or 62 s after a purge | A scan every 15 s | Held |
| Hit rate and recovery | Operations | Each fault's floor, and 0.95 in its last 8 s | The next table | Held |
| No crash; `prefix_blocks` matches the statuses | | | | Held |

Four more purges ended with an error, as documented: two gave up during consecutive outages, and two met the restore.

## Faults

The hit rate is that of the main tenant's prompts. Recomputation also counts its earlier conversations, at 12 ms a block beyond the first row's rate of misses, and so has a noise of about 15 s.
It includes what earlier faults lost: conversations return for up to 5 minutes. p99 counts from the call's entry, and includes the machines' steal time, which explains the first row.

| Fault | Seconds | Hit rate | Lowest 2 s | Last 8 s | Recomputation in GPU seconds | Restore p99 in ms | Epochs that ended |
|---|---|---|---|---|---|---|---|
| None | 30 | 0.999 | 0.99 | 0.999 | 0 | 539 | 0 |
| 8 writers die in a put of 16 MiB, beside bursts of stores | 40 | 1.000 | 1.00 | 1.000 | -11 | 166 | 0 |
| A quarter of the clients use a new version for 50 s | 60 | 0.945 | 0.84 | 1.000 | 874 | 85 | 0 |
| A node pauses for 20 s | 50 | 0.991 | 0.95 | 1.000 | 141 | 238 | 1 |
| A node is killed, and starts 12 s later | 40 | 0.986 | 0.96 | 0.997 | 172 | 83 | 1 |
| Six pauses of 0.15 to 3 s | 30 | 0.990 | 0.96 | 0.996 | 90 | 250 | 0 |
| Six pauses of 4.6 to 7 s | 55 | 0.976 | 0.88 | 0.999 | 441 | 408 | 5 |
| Two nodes restart on SIGTERM | 50 | 1.000 | 1.00 | 1.000 | -12 | 103 | 2 |
| Two nodes join and leave | 50 | 1.000 | 1.00 | 1.000 | -13 | 84 | 2 |
| Six nodes are killed, and start 18 s later | 70 | 0.959 | 0.81 | 0.992 | 1,037 | 119 | 6 |
| Four drains, each beside a pause and a kill | 75 | 0.959 | 0.90 | 0.990 | 1,132 | 250 | 11 |
| Two disks revert to a copy of 40 s ago, one under a running node | 80 | 0.996 | 0.98 | 0.998 | 205 | 50 | 2 |
| Two nodes move to an empty second etcd, and back | 90 | 0.999 | 1.00 | 1.000 | 103 | 87 | 2 |
| The same with a copy of etcd | 90 | 1.000 | 1.00 | 0.999 | 47 | 70 | 2 |
| etcd's leader is killed, and then paused | 35 | 1.000 | 1.00 | 1.000 | 8 | 53 | 0 |
| All members pause five times, for 1.5 to 8 s | 40 | 1.000 | 1.00 | 1.000 | 11 | 52 | 0 |
| All members restart | 20 | 1.000 | 1.00 | 1.000 | 1 | 46 | 0 |
| etcd is down for 35 s | 50 | 1.000 | 1.00 | 1.000 | 3 | 140 | 0 |
| The same, beside a paused and a killed node | 70 | 0.983 | 0.95 | 0.998 | 418 | 239 | 2 |
| A snapshot of 5 minutes ago is restored | 100 | 0.875 | 0.00 | 0.990 | 4,611 | 408 | 52 |
| Two nodes and 60 clients are cut off for 20 s | 50 | 0.916 | 0.74 | 0.999 | 1,625 | 252 | 2 |
| Two hosts lose 5% and 20% of their packets | 35 | 0.987 | 0.95 | 0.995 | 289 | 379 | 0 |
| Three hosts have delays of 0.1, 1.5 and 2 s | 40 | 0.949 | 0.88 | 1.000 | 799 | 472 | 0 |
| A link of 20 Mbit/s, and a drive of 10 operations a second | 40 | 0.997 | 0.98 | 1.000 | 136 | 314 | 0 |
| 40 nodes and 60 clients are cut off from etcd and the rest for 70 s | 150 | 0.850 | 0.10 | 0.998 | 8,078 | 479 | 40 |
| The same for 45 s, while etcd is wiped | 130 | 0.714 | 0.08 | 0.991 | 12,783 | 1,001 | 48 |
| One token expires, and one is revoked | 20 | 0.995 | 0.99 | 0.994 | 141 | 59 | 0 |
| Clients are paused and killed; bits flip in a host cache | 35 | 0.997 | 0.99 | 0.996 | 196 | 87 | 0 |
| 3,000 bits flip on each of four disks | 40 | 0.998 | 0.99 | 0.999 | 166 | 137 | 0 |
| A node restarts on a full file system | 50 | 0.996 | 0.93 | 1.000 | 192 | 153 | 1 |
| None | 110 | 1.000 | 1.00 | 1.000 | 83 | 87 | 0 |

After the restore, the last column also counts registrations that only the snapshot had.

## Findings

1. **A lease survives a delay of 1.8 s, not the documented 2.7 s.** In a trial on b8a45de5, both nodes of a host with a delay of 2 s ended their epochs after 10 s. Our first guess was TCP's collapsed window.
   A packet trace of a local repetition at 2.5 s showed another transaction between two heartbeats: a member's actions alternate with them, so three replies must fit into 5.5 s.
   The manual now says 1.8 s, and the plan was changed before the run to permit that host's loss. In the run it kept its epochs.
2. **After a restore, a purge waits at least 5 minutes,** also with a lower `--outage-limit`. The manual said one outage limit, and is corrected.
3. **29 calls were late.** For 23, one measured delay covers the excess: a stalled core (21, up to 288 ms after the deadline) or the caller's wait for a core (2). The other six returned 99 to 702 ms after it.
   All six waited for a callback, which needs several threads, and the recorder measures only the caller and the worst core. Five were on one machine within 10 s, at 65 to 89% steal time, and one at 38 to 61%.
   The promise assumes CPU time, and late calls on busy CPUs are a [known issue](../docs/known-issues.md). The record does not prove that starvation was the only cause.
4. **One scan found 135.1 MiB in a host cache of 128 MiB.** A scan takes 2 s and measures the files in turn, so it can count space twice that moves between them. That is the probable cause.
   A sampler that read all sizes at once, 6,800 times on each of nine hosts in the last 11 minutes, saw at most 128.00 MiB on eight. The ninth had 139.5 MiB; its sparse files got the injected bit flips, which allocate pages.

No promise covers these observations:

- Three drains reported 35 to 75 declined blocks as lost. All followed the revert of a running node's disk, whose drive then kept failing; we did not trace them.
- Nodes counted 14.2 million delivered blocks for 2.2 million received ones, so most offers of a join or drain name blocks that the receiver has.
- When a node rejoins, about 200 calls end with `ring_changed` instead of `not_found`. In those examined, the block had never been stored.

## The rules can fail

`--doctor` plants 30 violations of the 27 rules in copies of the record. All were found in this run's record. Local runs on an earlier commit also disabled protections in the product, with the edits of `scripts/check_mutations.py`:

| Disabled | Violated |
|---|---|
| Tenant, version and layout in keys and index; authorization; revocation | Exact bytes, other tenants' bytes, rights, expiry, revocation, erasure |
| The status `unknown`, purge, maximum age, revocation of buffers, the deadline | Commits, purge, maximum age, erasure, buffers, deadline, crash |
| Revalidation of cached blocks | Removed epoch, stopped node, purge, maximum age, erasure |
| Both lease checks, the end of an epoch and the client's ring check | **Nothing.** The client still closes a removed node's connections. Without that too, it panics before it accepts a hit. |

So the run shows that no queued request became a hit, but not which protection stopped it.

## Not covered

- TLS, the coordinator, secret rotation, quotas, fair shares, frozen clocks, damage in transit, fork, streams, Python, C and the adapters.
- The default outage limit, and the purge's default wait after a restore. Real drives, full links, and 2 MiB blocks at the peak rate.
- Commits and moves on the wire: a hit under another epoch than its put's is not traced, and a dead writer's 27 hits are checked only for their bytes. Lookups are checked against their put only for the stores that are cut short.
- The inherited age of duplicates, erasure on nodes, and reads of a buffer after the return that reach no node.
- A client on a second ring that began as a copy. The client followed the copy's member list to the first ring. The two purges that began after that ring had formed waited until it had ended.

## Review of changed tests

This covers ffe82f95 and e0d23506..4f5b1c8e, by reading. New tests are left out.

| Change | Verdict |
|---|---|
| ffe82f95 and a4a2e93a: audits in `join-faults` and `drain-faults` | As strict: no limit, fault or load changed, and more hits are checked. The audit's reads also count toward the required 500 moved blocks, as those of the earlier audits did. |
| a4a2e93a: `move-purge` no longer runs in `join-faults` | **Less strict.** Nothing now shows that this scenario detects the mutation. `drain-faults` covers the same line. |
| b980260f: the engine-link test needs two of three measurements | **Less strict.** It catches a fault of 20% of the calls in 10% of the runs instead of 20%, and one of over half of them more often. A wrong hit in any measurement still fails it. |
| 48097146: late gets in the overload test | It raised the limit of three cases from 1% to 10%. 0c1fcd92 restored it. |
| ec637100: `corruption` | As strict. The old phase now requires commits, and a new one with 40 times as many cuts requires `unknown`. |
| 67bbf4a6: `duplicate-puts` | As strict, with more writers and audits |
| 3345d31d: the simulation's rule on false misses | Correct. It exempts only a removed epoch, from which I3 forbids a hit. |
| ac449d65: the simulation's attempts; the pattern of `unknown-status` | As strict. A block's status must hold for each of its uploads. |
| de0471bf: the deep queue's proxy | As strict for an ordered queue. A handshake that passes the held reply is no longer tested. |
| b1ae7c94: eviction of handed-over copies | The expectation for a substitute is reversed, because it asserted the fault. The old one now runs for a join. |
| 36f8d69e, d3b32b51 | Exact values and inputs follow a changed formula and constant. The assertions are as tight. |
| dcae5bb0: a store beside a stall | Stricter: six phases, and proof that the breaker opened |
| The port of `joiner_stopped_during_moves` | As strict. It replaces a precondition that the design removed, and adds a lookup. |
| The port of `substitute_copies_after_drain` | The tested case is unchanged. Its control with SIGKILL exempts the killed node's blocks, up to 40%. |
