# A workload that shows the cost of capacity

## Problem

`tellwick` never reads a tail again, so a cache that holds its 2,000 prompts looks perfect. On public traces of coding agents and of chat, the same memory
makes engines compute 2.6 times what an infinite cache would need. The hit rate hides that too: 92% against 97% sounds close, and is 2.5 times the prefill.

## Amplification

`replay` divides the blocks outside the prefixes by those that an infinite cache would have missed.

| Option | Result |
|---|---|
| `LruModel` without a capacity | It treats a longer segment of the same id as new, although its tokens begin the same |
| A set of all block keys | Exact, but it derives every key twice and keeps one entry for each block |
| **The longest length seen of each segment, under its predecessors** | Exact, with one entry for each segment. A test compares it with the tokens. |

The count is made for each request before the clients are split among processes or shards, because they share one cache. It follows its request, so a
cancelled one leaves both sides of the ratio.

## The workload

A session is a first turn and further turns that extend it. Sessions arrive as a Poisson process, and pauses are drawn from the traces' distribution.
The sessions that are open at the start come from a generated history of up to 12 hours, so the rate is steady from the first second.

With a geometric number of turns the miss rate has a neat form, one over the mean, but the longest prompts pass a million tokens. A uniform number keeps
agents near 370k. The turn counts and lengths follow from the miss rate and the mean prompt, which is 542 blocks for agents and 10 for chat.

The prefix hit rate of a cache that keeps idle blocks for a given time, over 10 hours at a twentieth of the rate:

| Minutes | 1 | 4 | 15 | 60 | 360 |
|---|---|---|---|---|---|
| Public agent sessions | .790 | .909 | .947 | .963 | .967 |
| Generated | .787 | .909 | .947 | .964 | .967 |
| Public chat (Bailian) | .199 | .424 | .553 | .595 | .596 |
| Generated | .199 | .424 | .553 | .596 | .596 |

The public rows come from an earlier analysis of those traces. The pauses were fitted to them, so the table checks the generator and not the model. One figure
was not fitted: an LRU cache of the recommended memory has an amplification of 2.73 and 2.50 for two seeds, where the traces' mixture has 2.62.

The workload has no prefixes that sessions share, and a pause does not depend on the prompt's length.
