# An independent check of slow links, shared progress and disk batches

The author of this check wrote none of [the link's queue bound](link-queue.md), [the progress file](shared-link.md), [the replicas](hot-runs.md) or [the disk's batches](disk-batches.md).
Release builds ran as real processes, each node in a network namespace, on 2 to 8 cores of a busy machine. Clients recorded each call's bytes, statuses and latency.
A call is late 50 ms after its deadline, unless the calling thread's own wait for a CPU explains it.

## Location

Eight client processes used branching prompts, slices, and timeouts from 5 ms to 1 s: two writers, three readers (one with a host cache), an idle one, one that is created anew for every four calls,
and one that restores a hot prompt four times at once. Links carried 25 MB/s, so hot runs got replicas in every run. Half of the seeds used etcd.

| Schedule | Runs | Reads of confirmed blocks | Redirected blocks | Wrong hits | Late calls | Runs with a lost epoch | `not_found` in the other runs |
|---|---|---|---|---|---|---|---|
| Three of nine nodes send 100 to 400 kB/s for 24 s (`tbf burst 256kb limit 64mb`), during a join and a drain; blocks of 32 to 256 KiB | 32 | 384,751 | 15,241 | 0 | 0 | **1** | 0 |
| Pauses of 1.5 s; 6 to 12 to 6 nodes; four overlapping joins and drains | 12 | 188,480 | 18,375 | 0 | 0 | 0 | 0 |

Each repaired node served a hit within 2.4 s. Except in the run with the lost epoch, and in one with a real overload (see below), the last failed restore began at most 1.4 s after the repair.
The script of an earlier release whose join takes over a minute passes unchanged. **The check can fail:** ed770e7e lost an epoch in one of three runs, at a queue of 1.9 s.

**The lost epoch** was that of a node at 100 kB/s, with etcd and blocks of 256 KiB. Its transactions failed for 6 s, from 2 s after the link became slow, and 28 reads of the final pass missed.
That may be the [known limit](link-queue.md#limits) on what sockets take at the start, but the queue was not sampled in that run. It was one of 20 runs with that block size, and a second run of its seed passed.
In 16 later runs the longest queue was 0.7 to 2.1 s. With etcd, the timeout is 2.5 s only after a late result has arrived; the first transaction has 1 s.

## The progress file

Four processes restored 10 MiB each over one link of 100 MB/s, which takes 0.44 s of their 0.66 or 0.8 s. No case had a late call, a crash or a wrong hit.

| Case | Restores that fit and were cut |
|---|---|
| The file is deleted, truncated, overwritten, or gets random counters, every 15 ms | None |
| One process is killed | None |
| One process is stopped | **1 to 3 of 14 to 28 rounds with one of the seeds,** also on ed770e7e and without the file; see below. 5 in two runs on busy cores, and none with three further seeds. |
| Another tenant's client with a short or an impossible deadline | None, but 2 in one run that also had late wakeups |
| The same with a long deadline | 2 of 240, and 25 of 100 without the file |
| 140 processes for the 128 records, of which at most 125 were seen in use | None in two runs, and 13 of 560 as `overloaded` in one on busy cores |
| One client needs 0.61 of the link, and another waits for a node of 8 MB/s | **The first such restore in each of 6 runs.** None without the file, and none in 5 runs after the fix. |

The last row was the design's "at most half of the link". Clients now also publish the rate that they need. If the sum fits the link, a client drops its lead over a peer that needs under half as much.
The shards of one engine need about equal rates, and a client with an impossible deadline makes the sum too large, so both still wait. Not built: leaving the peers at a node's announced wait, because that node announces none.

**Open: a node's window for one host can stay at its minimum.** In the cut rounds, one shard had 4 to 6 of 10 blocks, and the other processes had mostly ended. Its node had 4 to 6 MB queued, 64 KiB in flight,
and a round trip of about 20 ms with a deviation of 20 ms on a nearly idle link. That looks like delayed acknowledgements, which the host's path would take for a queue. The cause is not proved:

| Attempt | Result |
|---|---|
| No `SO_RCVLOWAT` | 3 cuts in 24 rounds |
| `quickack 1` on the client's route | None in 28 rounds, in one run |
| `TCP_QUICKACK` at each wait once a payload has paused for 4 ms | 5 cuts in each of two runs of 28 rounds, against 1 between them without it, so it was not committed |

The simulation has no delayed acknowledgements, so this has no expected failure.

## Disk batches

Three nodes with 8 or 32 MiB of memory had files of 192 MiB. Blocks had 4 to 24 KiB, or 0.3 and 2 MiB, and every write had its own bytes. One tenant was purged three times, once while a node was stopped,
and one had a maximum age of 5 s. Writers rewrote both throughout, bits of the files were flipped, one node restarted with its disk, and one was killed.
Six runs had 805,633 hits, 23 GB of disk reads, 1,795 failed reads of records, and imported blocks in each. No hit was wrong, purged or expired, and no call was late.

## Wrong guesses

- The first eight slow runs rewrote every prompt, so copies on substitutes could hide a lost block or an unused node. The later ones read mostly prompts that were stored once.
- The first rule counted any failure 5 s after the repair. One run failed it with `overloaded`, behind 8 MiB of the hot client's gets on a link of 25 MB/s, which is the documented behavior.
  The rule now excuses that reason only if concurrent restores received a quarter of the timeout's payload from that node.

## Not covered

Slow incoming links, a drain of the slow node itself, purges of replicas, stores beside the progress file, TLS, and several machines.

## Repeated on bee33a3c

The cases on location passed: 15 runs without a wrong hit, a false miss or a lost epoch. **The progress file's cases failed in all three runs,** each by calls that lost one or two blocks although they fit their timeout.

| Cut calls, one run for each cell | bee33a3c, seeds 100, 200, 300 | b590122b, seeds 200, 300 |
|---|---|---|
| Beside a client with a long deadline, of 20 | 2, 2, 0 | 0, 0 |
| Beside one with a short deadline, of 20 | 0, 0, 1 | 0, 1 |
| Beside a stopped process, of 16 | 2, 0, 0 | 0, 0 |

So the change for [a sustained overload](sustained-overload.md) may have made the first case worse. That was not isolated, and the change stays, because without it an overloaded link delivers almost nothing.

[other-processes.md](other-processes.md) has the two causes that were found later, and their fixes.
