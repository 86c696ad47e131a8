# The host cache's policy

## Problem

Copies ranked only by their popularity on all hosts. When a conversation's turns return to one host, finished conversations and those of other hosts outrank its new blocks until their
counts decay. That takes a fixed time, so the harm grows with the load.

## Method

`cargo test -p kvfence-host-cache --lib policy -- --nocapture` runs the real policy and victim order on a virtual clock, as one of 100 hosts with 8,192 slots. Sticky routing sends 90% of a prompt's
requests to one host. Seed 1 chose the constants. These are the means of seeds 2 to 4, as shares of the restored blocks.

| Workload | Load | **Adaptive** | Popularity alone | Recency alone |
|---|---|---|---|---|
| Zipf 1 | 1 / 8 | 0.627 / 0.637 | 0.627 / 0.637 | 0.499 / 0.510 |
| Zipf 0.6 | 1 / 8 | 0.280 / 0.282 | 0.280 / 0.282 | 0.139 / 0.141 |
| Zipf 1.3 | 1 / 8 | 0.860 / 0.867 | 0.860 / 0.867 | 0.807 / 0.810 |
| Flash crowds | 1 / 8 | 0.815 / 0.820 | 0.815 / 0.820 | 0.765 / 0.758 |
| Shifting popularity | 1 / 8 | 0.515 / 0.587 | 0.515 / 0.587 | 0.449 / 0.514 |
| Sticky conversations | 1 / 8 | 0.767 / 0.750 | 0.767 / 0.291 | 0.768 / 0.774 |
| Sticky Zipf 1 | 1 / 8 | 0.945 / 0.942 | 0.942 / 0.838 | 0.970 / 0.969 |

Popularity alone was expected to fail on sticky conversations at the peak too. It does not, because a half-life of 30 s is itself a measure of recency. Recency does not help in a flash crowd either.

## Options

A use protects a copy for a time. As in ARC, a request for a block that was just dropped lengthens it, and a hit on one of the next victims shortens it. Seed 1 at load 8:

| Dropped blocks, next victims | Other change | Zipf 0.6 (popularity: 0.284) | Sticky conversations (recency: 0.778) |
|---|---|---|---|
| 1/8, 1/8 | | 0.232 | 0.775 |
| 1/8, 1/4 | | 0.284 | 0.758 |
| 1/8, 1/4 | A quarter of the learning rate | 0.284 | 0.560 |
| 1/8, 1/4 | The window opens at 1/16 instead of 1/8 | 0.279 | 0.675 |
| **1/4, 3/8** | Half the learning rate | 0.284 | 0.768 |

Equal shares fail because an open window fills the next victims with its own expired copies, which are hit no more often than the dropped ones. Shrinking the window a little with every dropped
block, so that a scan closes it, took sticky conversations from 0.750 to 0.632 and was removed. With half of the turns sticky, the chosen policy reaches 0.24 where recency reaches 0.40.

## On links

`kvfence-bench links --nodes 6 --warmup 300s`, scaled down by 64, on an idle machine; three alternating runs of one seed. The warm-up runs much faster than real time, which is why popularity alone also fails at load 1.

| Workload, load | From host caches, before | After | p99 before, ms | After |
|---|---|---|---|---|
| `sticky-conversations`, 1 | 0.22-0.23 | 0.66-0.70 | 60-69 | 35-39 |
| `sticky-conversations`, 6 | 0.20-0.21 | 0.75-0.76 | 350-367, overloaded | 63-67 |
| `tellwick`, 1 | 0.83 | 0.83-0.84 | 30-32 | 30-33 |
| `tellwick`, 6 | 0.81 | 0.81 | 55-60 | 57-58 |

With three other seeds, the highest load of `sticky-conversations` was 4.00, 3.71 and 4.25 times memcached's.

## Stores

A host's own stores were not cached, so each turn fetched the previous turn's blocks, and about 0.78 was the limit. [They are now](host-cache-stores.md).
