The exchange of ages is replaced by [the writer's inquiry](block-location.md#maximum-age). Its code is in 78f19f5.

# Purge and maximum age when a key is on several nodes

## Problem

Both promises were enforced from what one node remembered.

- A stream began, a purge returned, a node joined, and the stream's batch went to that node: 64 of 128 blocks were hits.
- A shared parent expired and lost its first child. A duplicate put then stayed on the parent's node, while another node held the
  blocks: 7 of 7 were hits 3 s after their maximum age.

Failover, joins and moves make a second copy ordinary. Only the chosen options were built, and nothing was timed.

## A purge that an epoch never applied

A node tells a writer how long ago the last purge was, and the writer gives up if its call is older. That works with clients of 0.2.0.

| Option | Verdict |
|---|---|
| A stream keeps the ring of its start | Needs new clients, and a call that fails over has the same fault |
| A new epoch replays the log's scopes | The log keeps 32 purges, and a wiped store keeps none |
| A new epoch counts as a purge of every tenant | Right, but a writer allows a twelfth for clock drift. A call that begins 10 ms after the epoch would be refused from 110 ms on, also in a cluster that has never purged. |
| **The same, one member timeout earlier if the log is empty** | A purge in a lost log had waited that long before it returned |

In a cluster that has purged, a call that began before a node's epoch stores nothing on that node. The bound for an empty log assumes
that the member timeout was not raised together with a restore of etcd; after a wipe, the quarantine covers that too.
[bugs/limits-of-fencing.md](bugs/limits-of-fencing.md) later removed that assumption.

## The age of a duplicate

| Option | Verdict |
|---|---|
| Keep the first child of an expired parent | Covers splits only |
| Ask the key's other rendezvous candidates | A split block lives with any of its ancestors, and a substitute can be any member |
| The client looks the key up first | It does not know where the copies are either, and clients of 0.2.0 would not |
| A directory of ages, partitioned by key | One message for a put, but state that must itself survive ring changes |
| Ask all members in the background, and raise the age afterwards | No commit waits, but a copy that expires before the question arrives is missed |
| **Ask all members during the upload; the commit waits for those that answer** | Late answers still raise the age |

The question is an ordinary probe under the node's own credential, so it needs no new message and nodes of 0.2.0 answer it. With one node of each
release over TLS, 64 duplicates were committed on the new node at half of the maximum age, and none was a hit at its end.

Each peer has one round outstanding, and its rounds are at least 200 µs times the member count apart. A node thus starts at most 5,000 rounds a
second. The spacing adds up to 10 ms to a commit with 48 members, and 96 ms with 480; both figures are computed. With 48 nodes on loopback, 8,000 blocks
of a tenant without a maximum age opened no connection between nodes, and 8,000 with one opened 94 on each node. All were committed. 480 nodes have not run.

Three races needed their own rule:

- Two puts run at once on two nodes, and both ask before either commits. An age therefore begins at the reservation.
- The asking node has not yet read the ring with the holder. A new peer is therefore asked about the keys of the last 30 s.
- The block moves between the two answers. The sender therefore keeps its copy for 2 s after the move.

A duplicate [expires with its original](bugs/moves-inflate-ages.md). [Moves and changed limits](bugs/duplicate-age.md) have their own exchange of ages.

## Order of expiry

Blocks expired in the order of their commits, from a linked list. An inherited age breaks that order, and a block behind a younger one would be erased
late. Each partition now has a B-tree by age. With the placement hash, the index went from 376 to 411 bytes for each block. Atomic fields in place of the
block's mutex brought it to 400 in the store's own test, and 420 in a node's process. A tree for inherited ages alone would have saved that memory
for most blocks, with two mechanisms.

A move carries the age and not the remaining age, because a maximum age that is set later applies to the blocks that exist.

## Checks

The proxies read each move from the wire: the receiver's epoch, the sender's lease, and the attempt that the bytes name. A log line on the receiver
was the first plan. It would have trusted the node under test, and a killed node loses its last lines. Without proxies nothing is recorded. There
the ring observer reads each node's count of received moves four times a second. Until that count leaves zero, a hit must have its put's epoch.
Afterwards it must only be in its put's generation, and the report counts such blocks.

Under TLS the proxies at first recorded nothing either, which left about 1,100 blocks untraced in the short `tls` scenario. Terminating every connection
would also record commits, but then no flipped bit would reach a TLS record. So the proxies terminate only the connections between nodes, which they
recognize by the server name in the ClientHello: the testbed sets `--tls-server-name` on the nodes alone. Faults on those connections apply to the plain text.
The short scenario then traced 1,292 blocks and the full one 3,273, with none untraced. With the records of moves dropped, the short one violated I3 171 times.

Clients rarely read the older of two copies, so their histories seldom prove that a put was a duplicate. An auditor therefore reads every node's copies. Two
mutations were missed at first. Writers had taken over the reservations of the moves that were delayed beyond their lease, and readers had reported the
corrupted blocks before the audit.
