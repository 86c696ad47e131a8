# Independent check

`kvfence-bench faults` shares its types and assumptions with the product. This check used a separate recorder and
checker, written in Python over the `kvfence` package and command by a model that wrote none of the product. They
are not in the repository. The findings hold for the commits named here. The sections up to "Errors of the check" record
the first check. The [second check](#second-check) ends with release 0.1.0, the [third](#third-check) covers 0.2.0,
and the [fourth](#fourth-check) covers moves and circuit breakers.

## Method

- Each node, store member and client group has its own network namespace, and `iptables` and `tc` cut or slow the links.
  A cluster has five nodes of 192 MiB (two scenarios: two or three), a secret, default timing, and the embedded
  coordinator or a three-member etcd 3.4.23.
- Five client processes use four tokens and 15 identities, with blocks of 2 MiB, 64 KiB and 4,104 bytes, timeouts of 2 ms
  to 30 s, scattered buffers and cancellations. Two have no effective stall timeout, so their requests stay queued
  through a pause. The load is light: about 150 calls a second for each cluster.
- **Every put attempt writes unique bytes**, so a hit names its attempt. That exposes stale and aborted blocks.
- An epoch's removal time is the first of: etcd's own delete event, a node's ring without the epoch, or a later generation
  with members. These are upper bounds, up to about a second late with the coordinator, so a shorter breach can go unseen.
- A buffer is made inaccessible (`mprotect`) when its call ends, so a later access ends the process.

| Target | Faults |
|---|---|
| Nodes | Pause for 2 s, near the member timeout and for 20 s; kill; restart; SIGTERM; restart of all |
| Network | A node cut from everything, from the store or from clients; partitions that include clients; replies delayed past the removal; rejected packets; 20 Mbit/s links |
| Store | Pause for 20 s, restart, cutoff, wipe, snapshot restore; the same during a partition; leader paused, killed or cut off |
| Clients | Killed, paused for 20 s, cut off |

Purges run during many of these. The directed checks were complete only in the second run.

## Promises

| Promise | Check | Result |
|---|---|---|
| I1: a hit is what one writer committed for this chain and identity | Every byte of every hit; all identities share their tokens | Held |
| I2: nothing is readable without a commit | The hit's attempt was `committed` or `unknown`, or its writer was killed | Held |
| I3: nothing crosses epochs; no epoch is issued twice | Hit and commit have one epoch; an epoch belongs to one process | Held |
| I3: nothing is accepted under a removed epoch | The call started, or its node became reachable, after the removal | **Findings 1 to 3** |
| After a purge returns, no earlier block is a hit | The hit's attempt began after the purge began | **Findings 1 to 3** |
| I4: deadline plus 50 ms | Every call; a silent name server; 1,000 queued calls; 100,000 blocks | **Findings 4 and 5** |
| I5: no access after return or cancellation | `mprotect` | Held |
| I6: bounded memory and connections | Resident memory and descriptors each second; quotas | Held at this load |
| I7: tenants and rights | Calls without permission; tenant tags in the memory of failed reads; secret rotation | Held |
| A paused, dead, cut-off or incompatible node gives the documented statuses | Every block on a silent node; a mock of another version; another cluster name | Held |
| `prefix_blocks`, `skipped`, slices, raised errors, block sizes of 1 byte to 64 MiB | Every result; directed calls | Held |
| Keys chain all earlier tokens and the identity | 500 random chains against code written from `docs/protocol.md` | Held |
| Consistent hashing | Clients agree on owners; only a removed node's keys move, and they move back | Held |
| A cancellation harms no other call | No broken connection without a fault | Held |
| Abandoned puts block their key for at most a second | Two writers stopped inside one block | Finding 6 |
| The cluster recovers by itself | A full ring after each fault; clients use every node at the end | Held |
| Nodes serve through a store outage; `--outage-limit 0s` fails closed | Hits 8 s or more into an outage; a paused coordinator | Held |
| Bad frames lose no block; without a secret, only loopback | Directed calls | Held |

Not checked: frozen or drifting clocks, the end of the 15-minute outage limit, corruption in transit, TLS, etcd
users and compaction, the node's limits under overload, fork, the Rust API except through Python, the engine
adapters, eviction quality, speed, and more than five nodes or one machine.

## Totals

Each run has 20 clusters on a shared, heavily loaded 32-core machine.

| Commit | 88f5c9d | 6292a5c |
|---|---|---|
| Faults | 78 | 80 |
| Calls | 228,530 | 176,403 |
| Calls cancelled in flight | 25,142 | 18,584 |
| Calls without permission | 3,651 | 2,951 |
| Hits compared byte for byte | 802,638 | 533,445 |
| Of these, 2 MiB blocks | 51,771 | 46,487 |
| Blocks committed | 297,107 | 235,114 |
| Blocks aborted | 448,301 | 333,989 |
| Epochs removed | 126 | 125 |
| Blocks requested under a removed epoch, none accepted | 235,642 | 164,423 |
| Blocks refused by the client's lease check | 30 | 38 |
| Purges confirmed | 27 | 30 |
| Deadline overruns explained by measured time in which the client did not run | 17 | 2 |
| Largest resident memory of a node, MiB | 206 | 206 |

To show that the checker can fail, each run plants 17 violations of 16 rules, one at a time, in copies of two
records. All were detected. Findings 1 to 3 show the same on real histories.

## Findings

Findings 1 to 3 break I3 and purge under default flags, at commit 6292a5c. The bytes were still what a writer committed.
`docs/membership.md` states each assumption under "Limits"; the scenarios were written from that list and are not in the totals.

| | Scenario | Cause | Restore hits under a removed epoch | Restore hits after a purge |
|---|---|---|---|---|
| 1 | A firewall that rejects packets separates four nodes and some clients from the fifth node and the store. | The fifth node takes a refused connection as proof of exit and deletes the four, which serve on promises. | Coordinator 1,739; etcd 978 | 879; 544 |
| 2 | Four nodes are cut from the store. It is wiped, and the fifth node restarts. | The quarantine lasts one member timeout, but promises extend old leases up to the outage limit. | Coordinator 1,180; etcd 1,438 | 456; 763 |
| 3 | etcd is saved while a node is paused. The node is removed and a purge returns. The other nodes are killed, the snapshot is restored, and the node resumes. | No running node has seen later data, so the old registration is valid again. | etcd 3,421 | 823 |

The hits continued for 17 to 32 s after the removal. Finding 1 is fixed: a refusal now proves an exit only for a loopback
address, and the scenario passed on both stores at 06864ac. Findings 2 and 3 were open at that commit, and so was 4.

4. `submit_background_store` with its default copy took 374 to 602 ms for 256 MiB and a timeout of 10 ms, in nine of nine
   attempts on a busy machine (6292a5c). `store` met the deadline with the same buffer.
5. Eight restores into huge-page buffers that had never been touched ended 53 to 118 ms after their deadline. The likely
   cause is that the call waits for an I/O thread's page fault, as I5 requires. The recorder then prefaulted its buffers.
6. Two stalled writers of a 64 MiB block fill the reserved memory of a 256 MiB node, which a second later still refuses
   the key (`out_of_memory`). With 512 MiB, which the check now uses, the third writer commits.
7. `kvfence purge` reported an error in 6 of 33 attempts of the first run, when the node that it asked was not or no longer a member, or did
   not answer. Blocks stored while a purge runs can be hits after it returns.

The second check has a scenario for each finding. On the release candidate, ba4810b:

| | State | Evidence |
|---|---|---|
| 1 | Fixed | No violation on either store, with or without `--outage-limit` |
| 2 | Fixed for default flags | With `--outage-limit 15m`, 2,729 restore hits under a removed epoch and 618 after a purge, which `docs/guarantees.md` excludes |
| 3 | Fixed | Four variants fail on edd8707 and pass since 5e2fb6b. |
| 4 | Fixed | The copy meets the deadline. |
| 5 | Fixed in practice | No late call. The fix depends on the kernel reusing a freed page; [data-path.md](data-path.md) has a 50 ms fault with it. |
| 6 | Fixed | The third writer is refused up to 5e2fb6b and commits since 2f6d205. |
| 7 | Partly fixed | A purge passes over a paused or removed seed. It still fails if the node that it asked stops, and must be repeated. |

## Errors of the check

The rule that every client uses every node again first failed 14 times, always for a client without an effective stall
timeout. In the record examined, it made almost no calls in the final 4 s, after a cutoff and with timeouts of 30 s. The rule
now covers only clients with the default stall timeout.

The rule on cancellation flagged nine blocks of such a client, 5 s after a cutoff. The node had logged that it closed the
connection during the cutoff (`stalled_reader`). After a fault, this rule too now leaves those clients out.

## Second check

One model wrote a new recorder and checker. Another ran it once, in full and with a fresh seed, on the release candidate.
Neither wrote product code. The method is the first check's, with these differences:

- There are 57 scenarios and 21 identities. New are corruption in transit, TLS, fork, overload and the end of the outage limit.
- An observer polls each node's ring ten times a second, so a breach of I3 under about 100 ms can go unseen.
- When a call ends, `mremap` moves its buffer's pages away. `mincore` then shows any later access, also by the kernel.
- Clients run at real-time priority. A late call is excused only by measured time in which the client did not run.
- Eight protections were disabled one at a time in a copy of edd8707, and seven gave violations. Disabling the node's lease
  check gave none, probably because the client's check remains. Adding 60 ms to each deadline violated I1, I2 and I5 but
  not I4; the only scenario run for it has no stalled node.

### Totals on the release candidate

Commit ba4810b, seed 118712714. Every scenario finished and **every checked promise held**, with no late page fault.

| | Count |
|---|---|
| Faults | 192 |
| Calls | 365,536 |
| Calls cancelled in flight | 29,865 |
| Calls without permission | 30,242 |
| Hits compared byte for byte | 682,444 |
| Of these, 2 MiB blocks | 26,512 |
| Blocks committed; aborted | 236,538; 305,748 |
| Epochs removed | 149 |
| Blocks requested under a removed epoch; accepted only in finding 2 with `--outage-limit` | 260,026 |
| Purges confirmed | 77 of 88 |
| Corruptions in transit | 886 |
| Buffers checked for a later access | 329,670 |
| Late calls explained by measured time in which the client did not run; not explained | 10; 0 |
| Largest resident memory of a node beyond `--memory`, MiB | 27 |
| Planted violations detected | 60 of 60 |

Three of the late calls were in a scenario that pauses clients. The other seven ended 55 to 81 ms after their deadline.

### New findings

8. A page of a restore's buffer could be faulted in after the call had ended, which changed no byte but broke I5: 2 of
   239,586 buffers under load on 84ebb64, and 4 to 6 in each directed run. Fixed by 9ef3f9e.
9. Since 722885e a restart of all etcd members drops all blocks, but the README and the runbook said that they are kept.
   Both are corrected.

### Changes to its rules

All four followed a failure and preceded the run on the release candidate.

- On 84ebb64, at a load average of about 100, nine calls were later than the measured stalls explain. Clients got real-time
  priority and fewer scenarios run at once; the rule is unchanged.
- The client's constructor once took 71 ms. It has no deadline, so its limit is now 1 s.
- Late page faults do not affect the exit code. The verdict above counts them as violations.
- Blocks must survive a lost quorum and a rolling restart of etcd, but no longer a restart of all members (finding 9).

### Not covered

Frozen or drifting clocks; etcd users, TLS and compaction; client memory; delay other than by cutoffs and rate limits; the Rust
API except through Python; asyncio; the engine adapters; eviction quality; speed; the stated durations of membership events;
deployment files; more than five nodes or one machine. The list of promises also omits slow-node verdicts, the order in which
overload sheds work, metrics and runs of more than a few minutes. With five nodes, the sampling of ring notices is never active.

### Review of the change to the soak's checker

"Merge history files by the time of each record" is correct, and the checker is at least as strict as before. The old merge
checked each file's first call at time zero. A late call then expired the attempts that were open, so a later hit on one found
no commit and no writer. It also postponed every further expiry until its own time, which is why only the first puts were affected.
No rule or limit changed, every record is still checked once, and every attempt is still judged at the end. The new
test also requires I2 to fail for a missing commit. The four complete soak histories were not checked again in this review.

### Run on the final commit

A third model ran the check once on 4e132ca with seed 281001163 (57 scenarios, 195 faults, 364,427 calls, 630,989 hits compared,
60 of 60 planted violations detected): I1 to I7 and purge held, with no late page fault and 148 late calls explained by client
stalls, but **the run failed two other rules** and was not repeated.
The rule on a silent node's statuses flagged 16 blocks as `refused` (`overloaded`) within 0.25 s of a pause or cutoff, which is an
error of the check: it omits the documented 500 ms in which a client itself refuses stores for an overloaded node.
The rule on cancellation flagged 26 blocks of 11 calls that reached a 1 s timeout within about 2 s, with no broken connection; the
probable cause is CPU starvation, because real-time clients of all 16 concurrent scenarios stalled then, but the record has no
scheduling data of the nodes to prove it.
"Stop a proxy's listener before closing it" is correct and leaves the rolling-restart scenario as strict: no limit, timing or
workload changed, and in a socket test with a duplicated descriptor the port refused connections and could be bound again only
with the added `shutdown`.

### Second run on the final commit

A fourth model read that record and replaced the rule on a silent node's statuses. It now permits `refused` (`overloaded`) only
for a store that starts within 500 ms after the node went silent. Three new planted violations test it: a refusal after 501 ms,
another reason, and a refused restore. Under the new rule the old record has no status violation, but **it still fails the rule on
cancellation**, which is unchanged. The check now logs the machine's steal time and CPU pressure each second.

It then ran once more on the same product code, with seed 457563894: 57 scenarios, 188 faults, 369,104 calls, 692,077 hits compared,
and 66 of 66 planted violations detected. **Every checked promise held**, with no late page fault and 17 late calls explained by client
stalls. No block needed the new exception. During the cancellation scenario, steal time was at most 2.9% and CPU pressure at most 51%
in any second. The stalls of all clients summed to at most 0.6 s in a second, against 19 s in the failed run. The condition therefore
did not recur, and the cause of the 11 timeouts remains unproven.

## Third check

A model that wrote no product code wrote a new recorder on the public Rust API, and a checker that uses no product code.

### Method

- 26 virtual machines: 16 nodes of 256 MiB behind 400 Mbit/s links, three etcd 3.4.23 members, six client hosts and an observer. Nodes have default
  flags, a secret and a maximum age of 20 s for one of four tenants. Another tenant, or one of its model versions, is purged about every 16 s.
- Five client processes on each host share the default host cache, with four different tokens. Two of the 30 have no host cache. One on each
  host has a long stall timeout and reads single blocks with a timeout of 25 s, so that its requests stay queued through a fault.
- There are about 2,500 calls a second: blocking, awaited and cancelled, some scattered, with timeouts from 0.2 ms. 17 identities share their tokens, and
  prompts differ in single tokens, so later blocks differ only through the hash chain. Blocks have 4 KiB, 4,104 bytes, 64 KiB or 2 MiB.
- Every put attempt writes unique bytes, and every word names its tenant. Every byte of every hit is compared.
- Removal times come from polling each etcd member every 40 ms. Clocks follow the observer's to about 2 ms, and the rules allow 10 ms.
- After a call, its buffer is filled with a sentinel, and half of the buffers are also made inaccessible.
- Each call records its thread's run-queue delay, and a real-time thread on each core records when the process did not run. Only those times excuse a late call.

| Target | Faults, which overlap |
|---|---|
| Nodes | Pauses of 0.3 to 20 s; kills of one or four; SIGTERM; power loss; replacement by release 0.1.0 for 20 s; a retired secret |
| Network | Partitions with clients on both sides; cutoffs from etcd or clients, also in one direction; 9.5 s of delay; 5 or 20 Mbit/s; loss, reordering and duplication; flipped bits |
| etcd | One, two or all members paused; one or all killed; a wipe |
| Client hosts | Kills and pauses; cache files with flipped bits, truncated, removed or cleared |

| Promise | Rules |
|---|---|
| I1, keys | The bytes are those of one attempt, for this chain and identity. |
| I2 | That attempt began before the hit and was `committed` or `unknown`, or its writer was killed. A lookup's hit has such an attempt too. |
| I3 | Hit and commit have one epoch. Nothing is accepted after its removal. No epoch is issued twice or outlives its process. |
| I4, I5 | No late call; no changed sentinel; no unexpected exit |
| I6 | Limits on memory, descriptors and cache files. From the second quarter to the last, resident memory grows by at most 10% and 8 MiB, a client's heap by 10% and 0.5 MiB, and descriptors by 10% and 32. |
| I7 | No hit, miss or commit without permission; no hit 1 s after a secret's retirement; no other tenant's word in a failed read |
| Purge, maximum age | No hit of an earlier attempt after a purge has returned, or 20 s after the commit |
| Revalidation | No hit from a stopped or incompatible owner, or of a block that was since rewritten |
| Erasure | Scans of the cache files every 7 s find no block 2 s after its maximum age, or 62 s after a purge. A killed or paused client on the host extends the first limit to 12 s after that fault. |
| Outcomes, recovery | `prefix_blocks` matches the statuses. In the last 15 s, the clients with default timeouts use every node and have a hit rate of 0.8. |

Not covered: TLS, etcd restores, `--outage-limit`, the embedded coordinator, quotas, fair shares, frozen clocks, erasure on nodes, Python and the adapters.

### Evidence that the rules can fail

All 28 doctored records were detected, which cover all 26 rules. Local runs also disabled protections in the product, with the edits of `scripts/check_mutations.py`.

| Disabled | Violated |
|---|---|
| Together: the status `unknown`, the key's layout, authorization, secret revocation, purge, both checks of the maximum age, the deadline | I1, I2, I7, purge, maximum age, erasure; not I4, as no node stalled |
| The deadline, by 60 ms, with a paused node | I4 |
| The tenant in key and index | I1, I7 |
| Revocation of buffers | I5, by both methods |
| Revalidation | Revalidation, I3, purge, maximum age, erasure |
| Both lease checks, and the client's use of the ring | I3, after the correction below |

The control run violated only the rule on growth, which a run of two minutes does not meet because it is still warming up.

### Errors of the check

- The first run reported another tenant's bytes in six failed reads, each after bit flips in that host's files. Tenant marks differed in one bit. They now differ
  in 16, and no report recurred.
- One awaited call in that run was 116 ms late, in its process's first second, while other threads prefaulted their buffers. The cause is unproven.
  Calls now start after that, and no such call recurred.
- With a stall timeout of 30 s, clients gave up on a paused node after about 11 s, so the disabled lease checks went unnoticed. It is 100 s from e0656a9 on.
- The rule on erasure accepted any client pause as an excuse, even one that began after the limit. That hid finding 11. The totals use the corrected rule.

### Totals

One run for each commit, each with a new seed. A first run of 330 s on 851da25, with 27.8 million hits, led to the first two corrections and is left out.
**Every run failed the rule on growth** (finding 12). On f54b75e, every other rule held.

| | 851da25 | e0656a9 | f54b75e |
|---|---|---|---|
| Duration | 1,240 s | 1,920 s | 1,280 s |
| Calls | 3,143,537 | 4,924,700 | 3,254,809 |
| Calls that met their deadline or were cancelled | 232,212 | 351,675 | 225,921 |
| Calls without permission | 29,006 | 43,871 | 29,516 |
| Hits compared | 102,513,817 | 167,599,924 | 109,492,025 |
| From host caches | 74,023,965 | 121,640,906 | 82,323,921 |
| Of 2 MiB | 9,894 | 16,390 | 10,927 |
| Epochs removed | 182 | 243 | 172 |
| Blocks requested under a removed epoch, none accepted | 1,050,452 | 1,803,429 | 1,073,450 |
| Purges confirmed | 70 of 78 | 108 of 116 | 74 of 78 |
| Late calls in an injected pause of their client; others | 102; 0 | 179; 0 | 92; 0 |
| Largest overrun of the other calls | 41 ms | 43 ms | 23 ms |
| Prefix hit rate | 0.62 | 0.66 | 0.64 |
| Restore p99 from the call's entry, in 50 s without new faults after each 10 minutes | 54, 56 ms | 45, 51, 53 ms | 54, 47 ms |
| Largest anonymous resident memory of a node; of a client, MiB | 283; 46 | 290; 53 | 286; 62 |
| Most descriptors of a node; of a client | 91; 83 | 91; 97 | 103; 90 |
| Longest time from a maximum age to a scan that found the block | **56 s** | **13 s** | None found |
| Clients that failed the rule on growth | **4** | **6** | **7** |

### Findings

10. After bit flips in a cache file, expired blocks stayed in it for up to 56 s. None was a hit. Since 6bd6a6e, the expiry time is stored twice.
11. On e0656a9, one put's bytes still stayed for 13 s after bit flips. Since f54b75e, an expired copy is erased in any phase. The runs hit such a bit rarely, so the
    evidence for both fixes is mainly the test `no_flipped_bit_in_the_index_postpones_the_maximum_age`.
12. **Open:** a client's resident memory keeps growing, although its live heap stays at a median of 2.1 to 2.7 MiB. The median after 20 minutes was 22, 22 and 33 MiB,
    and 27 MiB after 32 minutes on e0656a9. It is freed memory in glibc's arenas, of the client or the recorder: after 405 s, three hosts with `MALLOC_ARENA_MAX=1` were level
    at 7.1-7.7 MiB, and three without it were at 12.4-14.4 MiB. No run was long enough to show a limit. The faster growth on f54b75e was not investigated.

The runs of 4,000 clients had late calls; [scale.md](scale.md#protocol-2-at-ten-times-the-peak-rate) has them.

### Review of changed tests

dbfae8d changes only how the fault testbed chooses ports, and no limit, timing or workload. f54b75e makes the test of flipped bits stricter: it flips four bits of each
word instead of one, and its claim timeout of 600 s exceeds the test's wait, so that timeout cannot be what erases the bytes. Its new test of removed epochs
calls `demote_copies` directly, and so does not cover the client's call after a ring change.

## Fourth check

This is a model's check. A model that wrote no product code wrote a new recorder on the public Python API, and a checker that uses no product code.

### Method

- 22 virtual machines: 12 nodes of 256 MiB, three etcd 3.4.23 members, six client hosts and an observer. Nodes have default flags, a secret, a
  maximum age of 20 s for one of four tenants, and a quota for a second, which is evicted constantly. A third tenant, or one of its model versions, is purged
  about every 15 s. The fourth loses blocks only through faults, and so measures recomputation.
- Each host has six client processes with up to four different tokens. Five share the host cache, which on two hosts is smaller than the working set. One
  blocks in its calls, and the others use a completion queue. One has a stall timeout of 100 s and timeouts of 25 s, so that its requests stay queued through a fault.
- There are about 1,000 calls a second: restores followed by a store of the rest, slices, lookups, duplicate stores, scattered buffers, cancellations and timeouts
  from 0.2 ms. Store streams release their bytes up to 25 s after they begin, so that they span purges and joins.
- 13 identities share their tokens, and related prompts differ in one token. Blocks have 1 KiB, 4 KiB, 4,104 bytes, 64 KiB or 2 MiB.
- Every block names its writer, attempt, identity, chain and position, and every word its tenant. The recorder compares every byte of every hit.
- After a call, its buffer is filled with a sentinel, and half of the buffers are also made inaccessible.
- Removal times come from polling each etcd member every 40 ms. Clocks follow the observer's within 5 ms, and the rules allow 10 ms.
- A late call is excused only by measured time: an injected pause of its process, a stall of a real-time process on its host, its thread's run-queue delay, or
  the recorder's own work before it read the completion queue. Each kind is counted.

Each 300 s have three phases, and then at least 25 s without a fault.

| Phase | Faults |
|---|---|
| Planned, 80 s | Three nodes restart in turn. Two leave together and join again. |
| Lost, 40 s | One node is killed, paused or cut off for 20 s, and returns. |
| Overlapping, a new fault every 3 s | Nodes: pauses of 0.15 to 20 s, kills, drains of one or two. A drain's sender is paused, killed or cut from etcd, or a receiver paused or killed, while a rate limit prolongs the drain. A joiner is paused. |
| | Network: cutoffs from some clients, also in one direction; from etcd; from two peers; partitions with clients on both sides; 0.1 to 1.5 MB/s; 2 to 20% loss |
| | etcd: one member paused or killed; all paused. Clients: pauses and kills; cache files with flipped bits, truncated, removed or cleared. |

| Promise | Rules |
|---|---|
| I1, keys | The bytes are those of one attempt that was made for this chain and identity. |
| I2 | That attempt began before the hit ended, and was `committed` or `unknown`, or its writer was killed. A lookup's hit has such an attempt that is neither purged nor expired. |
| I3 | No epoch is issued twice. No hit or commit is accepted after its epoch's removal. A call that starts while its node is paused or cut off cannot accept before that ends. |
| I3, moves | A run's first block that was committed on its owner in the full ring is a hit under another epoch only if that node got SIGTERM before its removal. Any other block needs that, or a join during its epoch, or that the epoch outlived the put by 19 s. |
| I4, I5 | No late call; no changed sentinel; no unexpected exit |
| I6 | Limits on memory, descriptors and cache files. The third check's rule on growth, unchanged. A client's memory before it creates its `Client` is subtracted, so the interpreter does not raise the 10%. |
| I7, mismatches | No hit, miss or commit outside a token's tenants and rights, or with another secret, cluster name or protocol version. No other tenant's word in a failed read. |
| Purge | No hit after a purge has returned, under any epoch, of an attempt that began before the purge began. |
| Maximum age | No hit 20 s after the attempt's commit, under any epoch. If a later hit proves that an older copy existed throughout a duplicate put, and no fault affected either node or etcd, the duplicate is no hit 20 s after the older commit. |
| Revalidation | No hit while its node is paused, cut off or dead, or after the owner has committed the block again. |
| Erasure | Scans of the cache files every 7 s find no block 2 s after its maximum age or 62 s after a purge. A client's kill or pause extends that to 12 s after the fault. |
| A planned change costs nothing | In the planned phase, no restore ends at a block that any client had stored or read since 15 s before the phase. |
| A lost node costs one recomputation | In the lost phase, no restore ends at a block that any client had stored or read since the loss, before that restore began. |
| Outcomes, drain, recovery | `prefix_blocks` matches the statuses. A node exits within 60 s of SIGTERM. In the last 15 s, the clients with default timeouts use every node and have a hit rate of 0.8. |

Clients cannot see moves. The rule on moves therefore finds blocks that survive the loss of their owner, but **not a move that is accepted after a draining sender's lease**.
Such a block is still checked for its bytes, its commit, purges and its age.

Not covered: TLS; wipes and restores of etcd; `--outage-limit`; the embedded coordinator; secret rotation; weights and new node names; nodes or clients of 0.2.0 beside new ones;
a ring member of another protocol version (only a seed is); corruption in transit; added delay; fair shares; frozen clocks; erasure on nodes; fork, asyncio and the adapters.

### Evidence that the rules can fail

All 39 violations that were planted in a record were detected, which cover all 27 rules, and so were five kinds of wrong buffer.
A run of 300 s on one machine with the nodes of 0.2.0 found that release's known faults:

| Rule | Violations |
|---|---|
| Purge | 190 blocks; the examples read were of streams that committed on a node that started after the purge |
| Duplicate put | 574 blocks |
| Planned change | 3,309 of 9,055 restores |
| Lost node | 3 restores |
| Erasure | 3 attempts; the two read were such streams |

### Errors of the check

- The rule on moves first took the node that a miss names as every block's owner, and flagged 4,674 blocks. Only a run's first block has one owner; a later
  one follows its parent or its own key. The strict form now covers first blocks.
- In the run of 1,800 s that rule flagged 48 hits of five blocks. The observer's first two lookups had named the second node of the rendezvous order, as in a ring without
  two of the nodes. Finding 15 says why. A first correction took the owners from the run's last 15 s, and a review rejected it because it hid a planted relocation.
  The owners now come from the reviewer's own implementation of rendezvous hashing. They differ from the observer's in those five of 5,078 runs, and the rule is unchanged.

### Runs on one machine

Seven runs of 110 to 390 s on a loaded machine, with 6 nodes and 3 client hosts in network namespaces: three on e73b236 and four on d20da42. Deadlines were not judged.
They compared 62.5 million hits, 20.8 million of them of moved blocks. **Four runs failed the heap clause of the rule on growth**, and every other rule held.
Four planned phases had no incomplete restore in 43,187. Two kills, a pause and a cutoff each cost 187 to 192 incomplete restores of 163 or 164 prompts, none of them after
a store of the missing block had ended.

The heap grew by up to 1.8 MiB, and only by more than the limit on hosts whose cache was not full. It follows the size of the cache's files (correlation 0.82 to 0.96). With
a cache of 512 MiB it was level, and the rule held. Resident memory met its limit in all runs, but in that run it still rose, from 6 to 15.5 MiB at a heap of 6.5 MiB. A client's heap no longer depends on the size of the host cache, and the runs below held the rule.

### Runs on separate machines

One run for each commit, each with a new seed. **Both failed a rule on recomputation** (findings 13 and 14). Every other rule held, the one on growth included, which closes finding 12.

| | c7f1a1f | 3dff431 |
|---|---|---|
| Duration; seed | 1,800 s; 90210773 | 600 s; 55120487 |
| Calls | 1,854,097 | 623,905 |
| Hits compared | 130,178,424 | 43,107,916 |
| Of moved blocks | 56,600,052 | 15,505,727 |
| Drains; the longest | 97; 19.6 s | 37; 20.0 s |
| Epochs removed | 148 | 53 |
| Purges; puts that spanned one | 122; 1,156 | 36; 400 |
| Late calls in an injected pause; in a measured stall of their host; others | 13; 14; 0 | 1; 0; 0 |
| Largest overrun of the other calls | 48 ms | 46 ms |
| Largest growth of a client's resident memory; of its heap, MiB | 0.8; 0.16 | 1.2; 0.24 |
| Restores in planned phases that lacked a known block | **8** of 128,737 | 0 of 42,825 |
| The same in phases with a lost node | **8** of 64,746 | **29** of 21,581 |

### Findings

13. A client sometimes takes a healthy node for a stalled or slow one, and its restores then end with `node_stalled` or `node_suspected`: 16 restores in five episodes of at most 1.2 s on c7f1a1f,
    and 28 in two on 3dff431. There are [three causes](#causes-of-finding-13). One is the network, and two are fixed.
14. On 3dff431, one restore ended with `not_found` at a block that a client had stored or read since the loss. A duplicate store had [hidden it](hidden-blocks.md).
15. The observer's owners differed from the computed ones in both runs, for five runs of blocks and for one. That was an error of the check: its first lookups ran while the nodes joined. Only its
    first two lookups differed, and they lacked only nodes that were among the last two to join. A run on 46b43f9 recorded the times: the lookups began within the 0.2 s of the joins, and the first 16 named
    more and more nodes, in the order in which they joined. On a stable ring, the first lookups of 80 new clients named the computed owners.
16. On e47ade2, nine restores ended with `not_found` 18 to 20 s after a node was killed. The next owner of its runs had joined 42 s before the kill, so readers also asked the third node, which had
    copies from an earlier failover. They were hits until 60 s after that join, when the fallback ended. Each block was recomputed once, and one prompt twice. Such copies now [go to the next owner](moves.md#which-blocks-move) at the removal.
    That was not enough; see finding 17.

### Causes of finding 13

Two more runs read the kernel's state of each connection, at both ends and every 10 ms, through `sock_diag`. Plain TCP echo connections between client hosts and nodes were the control.

| | 46b43f9 | e47ade2 |
|---|---|---|
| Duration; seed | 900 s, only the planned and lost phases; 71830412 | 1,200 s, other machines; 38405519 |
| Client hosts with the control | 6 | 3 |
| Echo requests without an acknowledgement for 180 ms; round trips of over 250 ms | 20; 0 | 19; 0 |
| Episodes in which a breaker opened for a healthy node | 0 | 2, both outside the planned and lost phases |
| Times that a client's bytes stayed unsent for 150 ms or more | 13 | 0 |
| Rules that failed | None | A lost node costs one recomputation (finding 16) |

**Bytes that wait in the network.** No fault was injected on these nodes at these times of the second run.

| Time | Client's connections to the node | Where the bytes were | Effect |
|---|---|---|---|
| 197.6 s | One of six stalled for 320 ms, and a new one for 140 ms | The node read the request and replied within 10 ms. The reply and two retransmissions did not arrive. The new connection's SYN was answered late, without a retransmission. | Open breaker |
| 596.1 s | Two stalled, for 320 and 270 ms, and resumed together | The same. On the connection that stayed open, the reply and both retransmissions then arrived, as two duplicate SACKs show. They were delayed, not lost. | Open breaker |
| 552.8 s | A new one stalled for 1 s | During an upload of 2 MiB blocks, its SYN was lost, and so was an echo request | None |
| 659.9 s | One stalled twice for about 90 ms, and a new one for 200 ms | The same, and a late answer to the SYN | None |
| 1039.6 s | One stalled for 180 ms | Segments of an upload were lost | None |

At 197.6 and 596.1 s, nothing stayed unread or unsent, and the host's other connections to that node kept working. So the virtual machines' network delays some flows in one direction, and the breaker opens as documented. The six short
episodes of finding 13 have no such record. They affected the same unit, some connections between one host and one node, so this is their probable cause. The control confirms only that packets are lost. The three
delays were on hosts without the control, whose traffic may shorten them.

**Bytes that were never sent.** A node's socket kept the default receive buffer, and its window fell to between 34 and 57 KB. That is below one segment at these machines' MTU of 60,000, so the client's kernel waited 200 ms
for its probe timer, and the reads behind a store waited too. No breaker opened, but the wait equals the stall timeout. Accepted sockets get the larger buffer since 430ad3d. Three attempts to reproduce the wait
between two machines with plain sockets failed, because their window stayed at 62 KB or more.

**A client without CPU time.** In the slower episode of c7f1a1f, one host was slow to all nodes for 20 s. Its real-time monitors stopped for 10 to 20 ms every 100 ms, as under a CPU quota, and the
recorder's scan of the cache files took 9.7 s instead of 0.3 s. One of its six clients then took one node for slow, although a breaker should stay closed if over half of the nodes look slow. The record does not show what used the CPU.
A breaker now [needs ten late pings](circuit-breaker.md#breakers-that-opened-for-healthy-nodes).

### Changes to the rules

The two rules on recomputation assumed that their phases have no network fault, which is wrong. They now excuse a restore that meets all of these conditions, and count it by its reason:

- It ended with `node_stalled` or `node_suspected` at a block of some node.
- On a connection of the same client to that node, sent bytes stayed unacknowledged for the stall timeout less two sampling periods, 180 ms. The peer's window was open, and no fault was injected on that node.
- It ended at least 180 ms after that stall began, and began at most 160 ms after it ended: the breaker's 100 ms, one sampling period and 50 ms. A further stall within that time extends it.
  If the breaker had closed within 30 s before, the 100 ms grow fourfold, as the breaker's do.

Unread bytes, unsent bytes and a slow client excuse nothing. No restore has needed the excuse so far, and the records that failed before still fail, because they have no socket data. Both open breakers above lay within its times.
Sixteen planted violations, each just outside one condition, were detected, and five just inside were excused.

Two rules are new. A new client's first lookup names the owners that the checker computes from the documented keys. A host cache erases a block within 38 s of a purge if no fault or drain affected its nodes; the longest time in
four records was 19.3 s. The recorder can now use TLS.

A model that wrote none of these rules reviewed them. **The old premise was wrong.** In a run of only the planned and lost phases, 20 requests on plain TCP connections had no acknowledgement for 180 ms. In another run, delays opened two breakers
of healthy nodes, as documented. That the earlier failures had this cause is probable but not shown, so they remain failures.

**The excuse was too wide.** It accepted all seven violations that the review planted, each a restore that lacks a known block, which the old rule forbids. All are now detected.

| Planted | Fault that it could hide | New condition |
|---|---|---|
| An unanswered SYN; a closed socket's FIN | A full accept queue; a breaker that opens without an outstanding request | Only an established connection starts an excuse. Others can extend one. |
| Segments dropped while the receiver has unread bytes | A node that stops reading | Such a stall excuses nothing |
| A restore 9 s into one connection's stall, 6 s after the last of four stalls, or 4 s into a series of 60 ms stalls | A client that does not reconnect; a breaker that does not close | An excuse lasts at most 1.2 s, as long as the longest recorded episode |
| One restore in 500, each beside a stall | Bursts of the product that cause frequent loss | If over one restore in 1,000 needs the excuse, none gets it |

All 69 planted violations and wrong buffers are detected, and the five controls are excused. No verdict on that record changed, and both real open breakers still lie within the excuse.
The rules remain weaker than the old ones: a rare loss that the product's own burst causes counts as the network's. An excused restore therefore needs a look at its socket samples.

## Fifth check

The same method, on fdd6f10. **Both runs failed.** No hit was wrong or stale, no call was late outside an injected pause, and the rule on growth held.

| | Plain | TLS |
|---|---|---|
| Duration; seed | 1,800 s; 60417293 | 600 s; 18830561 |
| Hits compared | 129,693,701 | 43,519,678 |
| Restores in planned phases that lacked a known block; excused by a measured stall | **11** of 129,271; 7 | 0 of 42,598; 11 |
| The same in phases with a lost node | **26** of 64,505; 5 | **9** of 21,585; 0 |

### Findings

17. Finding 16 recurred, because a fallback ended between the loss and the removal. That is what the record shows for 14 restores, and the probable cause of 11 more. Since fe56912, an opening breaker
    extends a running fallback. **Only a unit test covers that; the check has not been repeated.**
18. **Open:** 21 restores ended with `overloaded` or `node_suspected` at a node without an injected fault. For 17 it was one node, whose machine lost up to 40% of its CPU time to other guests, and whose
    connections stalled for 60 to 300 ms. The node itself used under a quarter of a core, so waiting would probably have given hits.
19. The rule on moves flagged 77 blocks, because it did not know the copy after a loss. A review traced 70 to the next owner, and inferred a second move for 7. The rule now permits that cause. Another review
    found that it ignored the receiver, and it was tightened until all 14 planted violations were detected. It holds on both records. The tightened rule had no further review.
