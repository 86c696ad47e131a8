# What can nodes learn from each other about a reverted or copied store?

**Problem.** A member noticed a lost write only if it was its own heartbeat. A revert that closes no connection could undo one heartbeat of a node that then lost the store, and its peers removed it during that
heartbeat's lease. A node on a copy of the store was removed on the original, and served without end.

**Decision.** Both are a store that lacks an acknowledged write, which already ends a generation. The address checks now carry the evidence, and no timer was added:

- `Reached` has the node's last heartbeat number. If the checker has not read that one, it restarts the node's removal timer. If a read that it sends afterwards has a lower one, it ends the generation.
- A process whose store has lost a generation answers that generation's checks with `GenerationEnded`, so the other copy ends it too.
- Checks are T/2 apart, which is too long for a heartbeat that follows a silence. Its node therefore sends `RequestCheck` to its removers.

Both effects are runs of the membership model: a later removal, and a wipe.

| Option | Problem |
|---|---|
| Remove after 2 T | Every crash costs 6 s more |
| Count a lease from a heartbeat that a later one, 2.5 s after it, confirms | A pause of 2.5 s would drop the blocks |
| Only restart the timer | On two copies no node is ever removed and no purge returns, and both issue versions of one generation |
| Only the heartbeat number (first attempt) | The first copy's nodes stop before they have written anything that the second one lacks, so it never notices |

The price: some restores that left the survivors' epochs intact now empty the cache, like all others. Two tests had to block the checks to keep their triggers.

## What remains

Each case has two runs with equal inputs for every deciding process, and the manual requires the action in the second that is wrong in the first.

**A revert, and a node that reaches no remover.** Its heartbeat at 0 s is followed by a pause, and by one at 5 s. The store is reverted to just before that one, between two heartbeats of the others, and the node is then cut off from everyone.
The others have the inputs of a crash at 0 s, and must remove it by 9 s. The node has the inputs of a pause and a later partition of under 5 s each, and must keep its lease until 10.5 s. A purge still outlasts that lease.

**Two copies whose nodes do not reach each other.** Each half has the inputs of a crash of the other, and must serve and complete purges. Once each has removed the other, they have no further contact.
Halves that have ended the generation also form two rings. [The check](quorum-check.md) refuted the argument that they must.

**Two restores within 6 s.** ([Fixed since](bugs/join-between-two-restores.md).) W is a witness. The store is restored to a snapshot from before W's join, and X joins and becomes `Active`. After 3 s, in which W has not reached it, the store is restored to its latest state, and X is cut off from it.
W has the inputs of a restart of etcd of 3 s, after which a purge must return in 9 s. X has the inputs of a start on a restarted etcd, after which it must be ready in about 2 s, and of an outage, through which it must serve.
Neither has the other's address. So X serves after W's purge. With 6 s between the restores, W has a gap and is no witness. `restores.rs` has both cases.

Either promise could be given up instead: every store error could end a witness, which delays purges by 5 minutes after each restart of an etcd member, or a join could take 6 s longer.

## Earlier state

**A restart of all nodes.** The ring says whether its store can be restored. If not, revisions are issued once, and every epoch of the generation shares the client's ring history.

**Dropped purges.** The last purge that the log had dropped stood for all scopes. A node now also keeps the last dropped purge of 4,096 scopes, and a joiner inherits them with the ages of the completions.
A store that cannot be restored [keeps them too](quorum-check.md#dropped-purges-in-the-store). Some limit must exist. Memory is bounded and scopes are not, so two different sets of purged scopes leave a node in the same state. Take a scope that is in only one of them:
its earlier state must be refused after that set, so it is refused after the other too.
