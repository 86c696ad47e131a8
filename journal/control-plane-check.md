# An independent check of the control plane on real etcd

## Problem

The [control plane](control-plane.md) serves through an outage by default, and its safety was shown in a model and a simulation by its authors.
This check was written from the issue and the manual. It asks whether the release build keeps these promises on real processes:

| Promise | The record violates it if |
|---|---|
| Exact hits | A hit's bytes are not those of one write of that block |
| Atomic writes | A hit comes from a write that was reported as aborted, refused or denied |
| Purge | A restore that starts after a purge returned gets a write, or state (`with_state_time`), from before the purge's start |
| Fencing | A call gets a hit or a commit under an epoch whose deletion etcd had shown before the call, even if a restore undid it |
| Hidden nodes | A call gets a hit or a commit under an epoch that a wipe or restore hid more than the outage limit earlier |
| Deadlines | A call takes over its timeout (200 ms) plus 50 ms, not counting its thread's time on the run queue |

## Method

Each scenario has one etcd 3.4.23 member, 1 to 12 nodes with a secret, and one or two Python clients. Each node and client has its own network
namespace, and nftables drops the packets of a partition. A client restores 50 prompts of four 16 KiB blocks each second, and stores them after a miss.
Each write has its own bytes. An observer reads etcd's keys every 150 ms, so it dates a removal slightly late, and misses a violation within that time.

Membership flags are the defaults, except that some random schedules use `--outage-limit 20s` so that more purges return. `--old-nodes-stopped` is passed
only where it is true. This etcd lacks `--bump-revision`, so puts and a compaction on another port raise a restored revision.

| Scenarios | Faults |
|---|---|
| Hidden nodes | A ring and its client are cut off, and etcd is wiped or restored. Other nodes start and purge. Also five of six nodes, and an only member, without etcd. |
| Restores | Of a removed node's record; after a restart of all nodes; with no surviving node; of a snapshot under 3 s old; of a state before a rotation |
| Loss of a third | Cut off with a client, during a purge and a rotation; then another third crashes |
| Random schedules | Pairs of wipe, restore, partition, pause, crash of a third, full restart, rotation and outage; and 5 minutes of short partitions, with and without leaves |
| Plain use | First start, `up`, full and rolling restarts, a crash loop, wrong secrets, rotation, and outages with a join, a leave, a pause or SIGTERM |

Not covered: several etcd members, TLS, the host cache, 2 MiB blocks, saturated links and frozen clocks.

## Results

No run violated a promise in the table. The counts leave out the two controls below. Up to 32 scenarios shared four cores.

| Build | Runs | Calls | Calls that timed out | Hits | Purges that returned | Removed epochs | Hidden epochs |
|---|---|---|---|---|---|---|---|
| 71a998e | 31 | 628,396 | 96 | 1,809,848 | 112 | 259 | 134 |
| 234b7b6 | 18 | 412,343 | 174 | 1,142,292 | 90 | 280 | 168 |
| 6be934e | 30 | 553,196 | 151 | 1,634,584 | 109 | 295 | 136 |

On 6be934e:

- Hidden and lost nodes gave their last hit 274 to 275 s after the partition, and the purges returned after 302 to 309 s.
- A purge after a first start announced 286 s and took 288 s.
- In an outage, the hit rate was 1.0 for 270 s. It was 0.997 with a SIGTERM. A node that was paused for 20 s gave no hit afterwards, and the other five kept their epochs.
- Four nodes were ready 6.3 s after a first start, and 8.7 s after a crash of all and a start at new addresses.

**The checker can fail.** A false `--old-nodes-stopped` gave 960 hits after the purge, and a checker's limit of 10 s gave 3,132 violations by hidden epochs.
Deleting a running node's heartbeat key gave 312 violations of fencing, a writer of zeros 872 wrong hits, and SIGSTOP in a call one late call.
The checks of atomic writes and of earlier state have no such control.

## Finds

All concern availability or messages. The scenarios of the first four pass on 6be934e.

| Find | Outcome |
|---|---|
| A running member that reloaded a wrong secret stayed ready, and no correct node that started afterwards became ready | Fixed in 69afe20 and 7dc961b |
| During an outage, the manual's rotation locked out all clients. Nodes logged the reload, but refused the unlinked secret. | Fixed in 8a246b7: the manual now waits for another log line, which comes after the outage |
| An outage that began up to 4 s after two of six nodes had left ended all epochs | Fixed in 6be934e |
| Each restart of etcd for 2 s restarted the lost members' 5 minutes. With one every 100 s, a purge never returned, and reported only its first estimate. | Fixed in 6be934e and 03eea5d |
| SIGTERM during an outage takes 53 s, and moves nothing | Documented |
| Two of six nodes crash at the start of an outage, or are removed 2 s before it: all other epochs end. After 8 s none does. | Open: `running_nodes_keep_their_epochs_if_two_peers_crash_in_an_outage` |

The last follows from removal by two votes: a node cannot tell two crashed removers from two that reach etcd and remove it.
Tolerating more needs more votes, which makes more nodes lost after a large failure.

## A wrong guess

The first scenario for a restore passed without testing anything: its hidden nodes served for only 4.8 s, because three others had left 3 s earlier.
That exposed the third find. The scenarios now require hidden nodes to serve for at least 250 s.
