Replaced by [the control plane](control-plane.md). The code that this entry describes is in 78f19f5.

# A restore of etcd that no node can detect

## Problem

Finding 3 of [independent-check.md](independent-check.md): etcd is saved while a node is paused, the node is removed, a
purge returns, the other nodes are killed and the snapshot is restored. The node resumes, finds its key intact and serves
purged blocks under its removed epoch. Detection of a restore needed a node that had seen later data, and none is left.

The sequence is now the last part of `kvfence-bench faults --scenario store-wipe --etcd`. In the short form, the unfixed
build had 1,175 violations of I3 and 29 hits of purged blocks. The fixed build had none.

The simulation had missed it by construction. Its checker took a restored key to undo the removal, and skipped purges in
every run with a restore. Three quarters of its random runs, and its scripted ones by default, also set `--outage-limit`.

## What has to be known

No history removes an epoch while its lease runs, so only a node whose lease has ended is in doubt. That node needs to know
that nothing happened which the store no longer shows.

| Option | Verdict |
|---|---|
| Drop the blocks whenever a lease ends | Safe, but every outage longer than 5.5 s empties the cache. Not built. |
| Resume if the known peers are the same incarnations and have removed nobody | The first idea, and wrong. Pause all nodes and save; a new node removes them, purges and dies; restore. The old nodes vouch for each other truthfully. The model refutes it in 7 steps (`TrustKnownPeers`). |
| The same, and only known peers may remove a node | A cluster whose nodes are all replaced at new addresses never starts. Not built. |
| Compare etcd's Raft term or index | `snapshot restore` resets both, but they grow again, and a copy of the data directories keeps both. Not built. |
| Resume if every member refused connections for the whole outage | A firewall or proxy can refuse one node while the others remove it, purge and crash, and a snapshot from the start of that time is restored. Not built. |
| Resume only if a connection from before the outage still answers | Chosen |

A restart of etcd on its own disks and a restart on an earlier copy of them give the old nodes identical inputs. So no
safe design resumes after a full restart that outlasts the leases, unless it also delays removals by as long, which is
what `--outage-limit` does. What can be kept is every outage that one etcd process survives: a pause, a partition, an
election or a lost quorum.

The working connection is no use for this. The driver drops it at the first timeout, and after a partition it would be in
TCP's retransmission backoff. The driver therefore holds an idle connection to each member, and turns the answer into a
`HistoryId` for the state machine. That costs one connection and one local read every 30 s for each node and member.

The price is that a full restart of etcd that takes longer than about 5 s now empties the cache, and the nodes then wait T
for their old keys. The node ends only its own epoch. Starting a new generation would save nothing, and one node with a
broken link would empty the whole cache.

## Other state that spanned a restore

Reading the state machine with the same question found five more cases. Each rule was then disabled alone in a copy of the
tree.

| Case | Rule | Failures in 30,000 seeds without it | Test |
|---|---|---|---|
| A join without an answer succeeds, is removed, and is restored | A new history id abandons the attempt | 66 | Seed 17,910 |
| A quarantine record is restored, and its old timer has expired | The timer restarts | 1 | Seed 14,387 |
| A lost purge and a new one have the same sequence number, so a node reports the wrong one | Purges have a random nonce | 0 | Model; unit test |
| During a purge's final wait, a restore brings back a member that the purge did not see | The wait repeats, and ends with a result from the store | 0 | Model; scenario |
| With `--outage-limit`, a voter sees its target restored and promises to it | Votes become final | 0 | Unit test |

The random schedules did not reach the last three, so their evidence is the directed tests. The older rule that an error
restarts the removal timers fails once in 30,000 seeds (24,701), which replaces the three seeds of the earlier schedules.
Every change to the schedules made such seeds stale, so directed tests in `membership/tests/restores.rs` later replaced them.
Each of the three fails when its rule is removed.

## Results

Seeds 0 to 199,999, half of them with the default settings: 6,728,738 hits, 357,594 removals, 38,933 purges, 93,171
restores that brought back the key of a removed epoch 82,324 times, and no violation. The checker exempted 262 epochs that
served on promises after a wipe or restore, which needs `--outage-limit`. With the history id ignored
(`IgnoreStoreRestart`), seed 2 accepts a response under a removed epoch and seed 93 a purged block.

The model of restores has 58,651 states and no violation. Each of its five defective variants has a counterexample.

## What remains

- One store runs at a time, and a restore ends the connections to it. A gRPC proxy or a reverted memory image of a virtual
  machine breaks the second assumption. The removal timers depended on it already.
- A node that joined after the snapshot is missing from the restored ring while its last lease runs out, if only newly
  started nodes reach the store. Nobody removed it, purges wait for that lease, and the epoch cannot resume. Excluding
  this too would make every new node wait T before it joins.
- With `--outage-limit`, the assumption of [store-outage.md](store-outage.md) on wipes applies to restores too.

## A standby connection that had closed

Standby connections were checked every 30 s. If a member restarted, and the other two failed within that time, no
connection outlived the outage although one member had. With a restart 8 s before the outage, 6 of 6 nodes dropped their
blocks. A member that was still down at the check went without a connection for another 30 s.

| Option | Verdict |
|---|---|
| Check every connection after every heartbeat | Three more requests per node and second, and more often one in flight when a partition starts. Not built. |
| Accept a connection that was opened after the last result | Unsafe: etcd can have been restored in between. Not built. |
| Notice that the stream was dropped, and open a missing connection once a second | Chosen. A healthy cluster sends nothing more. |

A restarted member now counts again about two heartbeats after it has rejoined its quorum: one opens the connection, and
the next one confirms the history. The check every 30 s remains for a host that lost power and closed nothing.
