# Independent check

`kvfence-bench faults` shares its types and assumptions with the product. This check used a separate recorder and
checker, written in Python over the `kvfence` package and command by a model that wrote none of the product. They
are not in the repository. The findings hold for the commits named here.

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

## Errors of the check

The rule that every client uses every node again first failed 14 times, always for a client without an effective stall
timeout. In the record examined, it made almost no calls in the final 4 s, after a cutoff and with timeouts of 30 s. The rule
now covers only clients with the default stall timeout.

The rule on cancellation flagged nine blocks of such a client, 5 s after a cutoff. The node had logged that it closed the
connection during the cutoff (`stalled_reader`). After a fault, this rule too now leaves those clients out.
