# Eviction

## Problem

Unique tails replace the whole cache within a minute, so LRU loses popular prompts. Frequency-based
policies fix that but drop conversations that return after minutes. One default has to do both.

## Designs

Prefix hit rate in thousandths at three capacities, from `kvfence-bench simulate` with leading runs of 3 and 5
blocks, then 8. Synthetic columns are scaled down: seed 1, `--scale 0.25`, 12 nodes, 160 s, 0.5, 2 and 8 GiB
(conversations: 1, 4 and 8 GiB). The trace is Mooncake's public conversation trace on 48 nodes of 0.4, 1.6 and 4 GiB.
These inputs were used for tuning.

| Policy | tellwick | Trace | Scans | Shifts | Conversations |
|---|---|---|---|---|---|
| LRU | 399 607 793 | 70 251 364 | 270 401 480 | 398 596 723 | 7 334 534 |
| S3-FIFO | 495 680 840 | 102 226 314 | 350 475 572 | 479 601 674 | 30 229 452 |
| ARC | 483 678 837 | 73 259 337 | 341 474 561 | 467 603 699 | 6 319 472 |
| Age over count | 496 680 829 | 102 276 359 | 334 463 554 | 477 610 703 | 33 305 507 |
| **Learned hit density** | 520 688 838 | 116 276 369 | 346 475 573 | 493 627 724 | 66 336 533 |
| Belady, offline | 580 753 857 | 292 399 399 | 407 530 599 | 574 709 727 | 314 603 702 |

The three fixed policies each lose to LRU by 0.02 or more somewhere. They are in commit fbee22a.

## What each part gains

The first learned version also lost to LRU on conversations (302 against 328 in a 240 s run). The wrong guess was
that each node's best decision is best for the cluster. A prefix survives only as long as its
shortest-lived block, so noise between nodes and classes costs hits. Each row is one change, made during tuning.

| Change | tellwick, middle | Conversations, middle | Trace, small |
|---|---|---|---|
| Depth factors | 682 to 687 | 327 to 336 | 115 to 115 |
| A class never ranks below a less used one | 688 to 692 | 318 to 333 | 132 to 136 |
| Recency bias | 689 to 687 | 333 to 336 | 124 to 115 |
| Prior pooled over classes, with weight 32 instead of 8 | 692 to 693 | 333 to 332 | 136 to 131 |
| Prior exponent 0.25 instead of 0.5 | 693 to 689 | 332 to 333 | 131 to 124 |
| Six ghosts per block instead of two | 677 to 680 | 296 to 297 | 95 to 110 |
| Twelve ghosts instead of six (rejected) | 689 to 689 | 333 to 333 | 124 to 123 |
| Observation half-life of 64 turnovers instead of 4 | 678 to 680 | 293 to 296 | 90 to 111 |
| Protecting a quarter instead of a sixteenth (rejected) | 680 to 666 | 297 to 297 | 110 to 104 |

The pooled prior and the smaller exponent raise shifts at large capacity from 718 to 723, which is LRU's value.
They and the recency bias give up hits at small capacity in order to match LRU where LRU is nearly optimal.

## What counts as use

| Variant | Result |
|---|---|
| Ignore duplicate puts | Worse: trace 275 to 256, conversations 534 to 524. Blocks behind a hole get no other signal. |
| Ignore lookups that precede a restore | No difference. They count, so that a block survives from lookup to restore. |
| Count every step of a request separately | Within 0.006, except the cycle pattern (178 to 153). Steps count once. |
| Read 0, 16 or 512 blocks behind the hole | Within 0.001. A skipped block needs no message: its duplicate put reports it. |

## Result with fresh seeds

Default / LRU / offline, with the final run layout. `tellwick` is at full scale on 48 nodes for 120 s; seeds 9001 to
9003 gain 54% to 67% of the distance from LRU to the offline rule. The other synthetic rows are scaled down as above,
with seed 9001 and 0.5, 2 and 8 GiB.

| Workload | Small | Middle | Large |
|---|---|---|---|
| tellwick, seed 9001 | 551 / 444 / 611 | 703 / 627 / 765 | 826 / 791 / 848 |
| Trace (not fresh) | 145 / 89 / 309 | 302 / 286 / 399 | **381 / 382** / 399 |
| Scans | 329 / 242 / 396 | 471 / 391 / 527 | 571 / 481 / 601 |
| Shifts | 466 / 358 / 554 | 620 / 580 / 706 | 723 / 723 / 728 |
| Drift | 462 / 358 / 555 | 617 / 579 / 724 | 725 / 723 / 732 |
| Conversations | 28 / 0 / 180 | 149 / 146 / 444 | 527 / 526 / 701 |
| Cycle | 0 / 0 / 40 | 41 / 0 / 221 | 864 / 798 / 864 |
| Blocks of 1, 2 and 8 MiB | 355 / 220 / 433 | 595 / 475 / 658 | 778 / 698 / 829 |

"Never below LRU" is missed where LRU is within 0.02 of the offline rule on the trace. A finer sweep shows more than the
0.001 above: the gap is 0.003 at 5 GiB, and also 0.003 on conversations at 8 GiB with seed 9101.

## Attempts to close the gap to LRU

All lost. Thousandths, tuning inputs. None is committed; each was a change of one to three lines.

| Variant | Trace: 0.4, 4, 5, 7 GiB | tellwick: 0.5, 2, 8 GiB | Conversations, 8 GiB |
|---|---|---|---|
| LRU | 90.4 382.1 388.6 393.6 | 400 608 788 | 536 |
| **Default** | 146.3 381.4 385.9 391.7 | 518 687 838 | 531 |
| No depth factors | 132.7 382.0 387.6 391.6 | 509 683 833 | 527 |
| Class prior with weight 128 | 140.1 381.2 386.6 391.9 | 506 682 833 | 532 |
| Recency bias with exponent 4 instead of 0.5 | 116.5 382.0 387.3 392.5 | 488 672 830 | 540 |
| The exponent starts at 8.5 and falls with the turnovers | 145.8 382.1 386.9 392.7 | 517 687 836 | 534 |
| Density never rises with age | 149.4 381.4 385.9 391.8 | 518 688 838 | 532 |
| LRU for the first three turnovers | 146.6 382.2 388.6 393.6 | 517 687 815 | 533 |

The last variant meets the target, but only because the trace ends after about three turnovers at these sizes. That fits
the trace's length, and would change nothing on a node that runs for a day. The monotonic density looked free until the
cycle pattern fell from 79 to 6.

## A new chain evicted its own head

A 512-block chain kept a prefix of 33 right after its store. There were three causes.

1. Reads do not advance the clock, so on a node with hot content every block was in the protected sixteenth. The new
   block then had the lowest density.
2. A chain longer than that sixteenth left it head first.
3. Chains were recognized by rising positions in consecutive calls of the policy. That holds in the simulator, but a
   node interleaves reads, other writers and up to eight connections of one store.

The check: four real nodes of 128 MiB, 36 hot prompts that overfill them, then a new chain of 512 blocks of 256 KiB and
its restore. Half of the trials have a second client that reads and writes. The machine was heavily loaded.

| Design | Complete chains | tellwick: 0.5, 2 GiB | Commit |
|---|---|---|---|
| Before | 0 of 20; prefixes of 2 to 133 | 518 687 | |
| Always protect half of the memory | Not run | 473 654 | |
| The connection names each block's predecessor; the protected age covers the oldest chain being written; unread blocks go last | 0 of 10 | 513 686 | Protect a chain while its connection writes it |
| Also keep a finished chain protected for 100 to 200 ms | 10 of 16 | 487 687 | Protect a finished chain for a wall-clock period |
| Instead date a chain from its first reservation | 11 of 20 | 515 687 | Date a chain from its first reservation |
| **Also end a chain after 20 ms without an open reservation, instead of 500 ms** | 20 of 20 | 515 687 | |

The first design passed every store test and failed on real nodes. The wrong guess was that one store uses one
connection for a node: the first connection to finish lost its protection while the others still evicted. In the fourth row,
a connection's new chain inherited the time of its previous one. A chain id in `Reserve` would replace both heuristics,
and was not built.

Before / after / LRU with the fresh seed 9101, scaled down:

| Workload | Small | Middle | Large |
|---|---|---|---|
| Scans | 289 / 287 / 203 | 451 / 451 / 369 | 576 / 576 / 470 |
| Shifts | 414 / 412 / 300 | 586 / 587 / 546 | 714 / 714 / 713 |
| Drift | 412 / 409 / 302 | 585 / 585 / 541 | 716 / 716 / 715 |
| Conversations | 60 / 58 / 2 | 319 / 319 / 314 | 508 / 508 / 511 |
| Cycle | 0 / 0 / 0 | 115 / 115 / 0 | 875 / 875 / 473 |
| Blocks of 1, 2 and 8 MiB | 315 / 300 / 193 | 545 / 543 / 426 | 769 / 768 / 691 |

At full scale, `tellwick` seeds 9101 to 9103 gain 55% to 65% of the distance from LRU to the offline rule.

## Runs without a link between them

With protocol version 2 a reserve names one run, so the connection's timing heuristic went. The test of a new 512-block chain then
kept a prefix of 0: each run looked like a chain of its own. `Reserve` now has a store id, which joins the runs. The id is the hash of the
chain's last key, so that slices join too. A later store of an evicted chain would then inherit its old time and go first, so a store
ends after a sixteenth of a turnover without an insertion.

## A new model version

Popular blocks of the old version kept out the new one: 0.50 in the second pass over a set that fits, where LRU has 1.00. Until a new
block is read again, a new version and a scan produce the same requests.

Thousandths over LRU: the whole run, then the worst period of 30 s. Seed 1, `--scale 0.25`, 12 nodes, 300 s; capacity as a share
of the distinct blocks. The rejected variant was ten lines and is not committed.

| Design | Version change, 10% | Scans, 5% | `tellwick`, 1% | Trace, 1% |
|---|---|---|---|---|
| Before | +51, -52 | +116, +2 | +115, +111 | +31, -13 |
| LRU whenever no block as old as the oldest resident one was reused in an eighth of a turnover | +56, +2 | +12, 0 | +78, +74 | +2, -12 |
| The same with a quarter of a turnover, and four times the credit for a reuse | +57, -6 | +42, 0 | +93, +90 | +4, -14 |
| **A tenant's idle version goes in place of its newer victim** (with the ghost table below) | +59, +6 | +116, +2 | +113, +109 | +31, -17 |

The wrong guess was that one rule for all stale content would do: it gives up scan resistance. The chosen rule uses the version's name
and has no threshold. It compares only versions of one tenant, because among many rarely active tenants it would otherwise be LRU. A shift
of popularity within one version stays with the model; on `shifts` the worst period is 0.001 below LRU.

## Ghosts

A ghost in the linked queues took about 100 bytes. A node had 1,010 bytes for each block outside the arena, and 1,693 with a quota.

| Ghosts | `tellwick`, 1% | Scans, 1% |
|---|---|---|
| In the queues | 531 | 458 |
| 12 bytes in buckets of 16, each forgetting its own oldest | 515 | 448 |
| **12 bytes in buckets of 32 that are three quarters full, forgotten by generation** | 529 | 457 |

Independent buckets forget the blocks of one chain at different times, and the block with the lowest count then ends the prefix.
With smaller slots and inline extents, a node now has 469 bytes for each block, and 632 with a quota.

## One record for each block

A real node with 65,536 blocks of 4 KiB had 477 bytes for each block outside the arena, and 645 with a quota. The rows are calculated
from the types' sizes; the totals are measured after nine fills.

| Part | Before | After | Change |
|---|---|---|---|
| The block's heap allocation | 160 | 144 | An extent is one word, and a list of them two. Alone: 419 to 402 |
| The index's hash table | 68 | 8 | The policy's slot holds the block. |
| Commit order, for purge and expiry | 35 | 12 | A queue through the slots instead of a B-tree |
| The arena's record of a tail | 48 | 12 | A sorted vector for each page instead of a B-tree |
| The policy's slot and table | 76 | 88 | Links for the tenant's queues |
| Ghosts | 96 | 104 | The id of the tenant's model |
| A quota's second policy | 172 | 0 | See below |
| **Measured** | 477, 645 | 402, 403 | |

Without a quota the decisions are the same: `simulate` prints identical output for the public trace at six sizes and seven patterns at three.

A quota now evicts from the tenant's own queues in the node's policy. To compare designs, a throwaway program ran two tenants on one node of
8,192 blocks, the second with three times the traffic and no quota. The first tenant's prefix hit rate in thousandths, seeds 1 and 11:

| Design | `tellwick`, quota 256 | Shifts, 1,024 | Cycle, 3,072 |
|---|---|---|---|
| LRU | 180, 143 | 508, 427 | 0, 0 |
| A second policy (commit 851da25) | 336, 248 | 559, 496 | 650, 648 |
| Shared entries and ghosts, the node's model | 302, 240 | 548, 484 | 613, 580 |
| The tenant's own model | 297, 233 | 557, 495 | 642, 642 |
| The node's model; use counts decay in the tenant's turnovers | 343, 256 | 548, 484 | 613, 580 |
| **Own model and own turnovers** | 340, 255 | 557, 495 | 642, 642 |

The wrong guess was that the model is all that a tenant needs of its own. A small quota lost most because its use counts decayed at the node's
slow rate. Over 42 cases the chosen design is between 0.010 below and 0.007 above the second policy. The variants differ from it by a line or two
and are not committed.

Microseconds for each block in the store alone, with 262,144 blocks of 8 bytes; three alternating runs on a noisy machine:

| | Probe and get, before | After | Put with eviction, before | After |
|---|---|---|---|---|
| No quota | 1.76, 1.16, 1.16 | 0.87, 0.75, 1.24 | 7.9, 6.1, 6.0 | 5.3, 4.7, 6.2 |
| Quota | 2.44, 2.13, 2.55 | 0.99, 0.90, 1.18 | 10.4, 7.2, 10.8 | 5.1, 4.8, 6.1 |

The same program showed, in both designs, that tenants below their quotas compete: conversations beside `tellwick` got 286 where LRU gave them 392.

## Every period of 30 s

The goal was at most 0.01 below LRU in any period. Default / LRU / worst period, in thousandths, on 48 nodes. The synthetic rows are at full
scale with the fresh seed 9201 and `--duration 300s`; the first fifth of each run is warm-up.

| Capacity | 1% | 2% | 5% | 10% | 20% | 50% | 100% |
|---|---|---|---|---|---|---|---|
| `tellwick` | 572 / 470 / +56 | 649 / 557 / +80 | 747 / 673 / +54 | 831 / 758 / +67 | 856 / 826 / +7 | 863 / 862 / 0 | 864 / 864 / 0 |
| Version change | 580 / 482 / +66 | 651 / 569 / +62 | 747 / 683 / +31 | 819 / 763 / +5 | 834 / 821 / 0 | 842 / 842 / 0 | 842 / 842 / 0 |
| Conversations | 55 / 0 / +46 | 125 / 105 / +16 | 338 / 335 / +1 | 528 / 528 / -5 | 698 / 698 / 0 | 698 / 698 / 0 | 698 / 698 / 0 |
| Retry bursts | 292 / 270 / -2 | 329 / 301 / +11 | 463 / 458 / -4 | 628 / 628 / **-17** | 771 / 771 / -2 | 779 / 779 / 0 | 779 / 779 / 0 |
| Trace | 80 / 49 / **-17** | 122 / 68 / -4 | 204 / 179 / **-45** | 292 / 273 / **-36** | 359 / 354 / **-33** | 392 / 394 / **-77** | 399 / 399 / 0 |
| Trace, `--speed 20` | 80 / 49 / +25 | 122 / 68 / +39 | 204 / 179 / +18 | 292 / 273 / +12 | 359 / 354 / 0 | 392 / 394 / -7 | 399 / 399 / 0 |

The bold cells miss it. A period of the trace has about 100 requests, and one long conversation decides it. As a control, LRU on nodes
with other names is up to 0.056 below LRU in a period of the trace, and up to 0.017 on scaled-down retry bursts. At 50% that control
has 0.006, so there the loss is the policy's own. Scaled down, conversations and retry bursts also have periods of -14 to -18.

None of these closed the gap (scaled down; whole run, worst period):

| Variant | Trace, 2% | Trace, 50% | Retry bursts, 10% | `tellwick`, 1% |
|---|---|---|---|---|
| **Default** | +54, -4 | -2, -77 | -1, -12 | +113 |
| The oldest block goes unless another has 0.7 of its density | +46, -35 | -2, -75 | -1, -8 | +108 |
| The same with 0.5 | +33, -54 | -2, -74 | -1, -5 | +101 |
| Recency bias with exponent 1.5 | +41, -31 | -1, -77 | +2, -4 | +105 |
| A reuse within an eighth of a turnover counts down to a quarter | +54, -4 | -2, -77 | -1, -11 | +113 |
