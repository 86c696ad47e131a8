# A store that hides blocks

## Problem

In the [fourth check](independent-check.md#fourth-check), one restore of 257,889 ended with `not_found` at block 27, which had been a hit three seconds before. No node had lost it.

The record shows why. Block 24 began a run on one node, and blocks 25 to 31 were on the owner of key 25, where the run had split. A client then stored the slice 25 to 26 again,
and the first node accepted it as the continuation of block 24. Readers now found 24 to 26 there, asked the owner of key 27 for the rest, and missed.

The first node must have had key 25 as the first child of block 24 without holding it. The record's stores suggest how, although clients cannot see moves: after failovers the prompt
had two copies with different placement hashes, a drain merged them on one node, and only the parent moved back.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Before a miss inside a run, the reader also asks the owners of the run's earlier keys | It is the only complete remedy. But most restores end inside a run, so each would ask about 3 more nodes, and wait for the slowest. |
| The writer asks the owner of a key before it extends a run with it | Each turn of a conversation pays a round trip, for a case that it never meets. |
| A block takes a first child only from the store that writes it | Each turn of a conversation would split its run. |
| **A moved block keeps only the fact that it has a first child** | Chosen. A child that moves along is accepted because the node holds it. |

## What remains

A store can still hide blocks if it writes a lost or childless parent's continuation and stops inside the run, while an earlier copy of that continuation is on another node.
The next store of the prompt repairs that, so it costs one recomputation. An engine stores to the end of its prompt, and meets this only if such a store is cut short.

That was wrong: some prompts were never repaired. [The first option was built later.](bugs/hidden-continuations.md)
