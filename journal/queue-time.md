# How much the client's window holds

## Problem

With 800 clients of `agents`, 5.6 to 6.3% of the restores took over 50 ms plus 1 ms a block ([the runs](next-target.md)). On separate machines, the slowest 1% at light load were new clients' first calls.
The first case needs a smaller window, and the second a larger one.

## A chat waits behind another process's window

The guess of that entry was right. The window held 50 ms of the host's link, which is the whole constant term of the bound. Slow restores in the simulation, with 48 nodes, four clients on one host and one long prompt in 20:

| Queue time | 4 KiB | 128 KiB |
|---|---|---|
| No window | 5.0% | 3.3% |
| 50 ms | 1.12% | 0.62% |
| 10 ms | 0.04% | 0.04% |
| 10 to 50 ms, by the link's idle time | 0.15% | 0.15% |
| **The same, and at least five runs** | 0.27% | 0.15% |

The link idles when a thread has no core, or a connection is slow, so the queue time follows the idle time. It also replaces the separate growth time of [long routes](long-links.md).
Five runs keep the window as it was on the separate machines, where a run takes 10 to 50 ms of a host's link. A chain of at most 50 ms is still requested at once.

Real processes, on three cores that other work kept 77 to 95% busy:

```sh
kvfence-bench links --systems kvfence --workload agents --process-per-host --block-bytes 4MiB --node-gbit 100 --node-memory 64GiB --host-cache 16GiB \
    --buffer-memory 4GiB --compute-time-per-block 12ms --warmup 10s --no-search --loads 1 --step-duration 60s --hosts 4 --nodes 24 --threads 1 --divisor 1024 --seed 11
```

| Slow restores | Seed 11 | Seed 12 |
|---|---|---|
| Before, a release build | 4.5% | 4.9% |
| After, a debug build | 3.9% | 4.1% |

**The target of 1% is missed there.** Experimental builds had 1.5% with a constant 10 ms and 2.6% with 20 ms, in one run each with the seed 1, against 3.5%. A trace of the grants showed what keeps the queue long:

- Small calls raise the rate to 1.3 to 3 times the link's, and only a round of over 50 ms lowers it. The link then seems idle, so the queue time grows.
- The least window of 256 KiB is 21 ms at this scale. Halving it changed nothing measurable (2.7%), nor did ignoring the idle time behind a standing queue (2.4% against 2.2%).

Which restores were slow for lack of a core was not measured, and 800 clients were not run again.

## A new client took one node's rate for its link's

It began with one run, and its rate rose only at the end of a round. Each block now bounds the rate from below, and a timeout of over 1 s lets a new client begin with up to four runs of over 4 MiB.
Smaller runs are requested whole, and four of them queued for 0.3 s on 50 Mbit/s.
The table has the mean of 60 first restores of 80 blocks in the simulation, in ms. Nodes send 20 to 57 MB/s, and the host's link carries 350.

| Variant | 2 MiB, timeout 8 s | 512 KiB, 1 s | Tests that fail |
|---|---|---|---|
| Before | 1,774 | 438 | |
| The bound from each block | 1,774 | 413 | |
| Four runs at first | 1,701 | 438 | |
| **Both** | 1,473 | 413 | |
| Both, with five runs | 1,455 | 413 | A short call beside a long one |
| And three more runs for each needed stream, up to five | 1,394 | 393 | Also a drop of the rate, and yielding |
| Always five runs, within a third of the remaining time | 1,387 | 354 | A short call beside a long one or a slow node, and a long round trip |

So 5 to 15% remain, and later calls could gain 8%. What stands in the way is that requests are never taken back: each further run takes a share of the link from a later short call.
Where one node in ten sends 12 to 32 MB/s and most 180, the slowest node's own blocks decide, and no limit in runs gained over 5%. This was not repeated on separate machines.

## Counting from the first unsettled block

A design review proposed to count the window from the first unsettled block, as TCP does, and to delete the floor in runs. Both were built, and lost.
The first column is a simulation of 12 nodes with changing rates and pauses.

| Variant | Mean time until ready with 512 KiB and 2 MiB, ms | 80 x 40 MiB on 100 Gbit/s, ms | Prefix after a drop of the rate |
|---|---|---|---|
| Blocks that have arrived free the window | 160, 629 | 288 to 352 | 0.11 |
| They do not | 178, 735 | 285 to 429 | 0.11 |
| They count only against the deadline's cap | 160, 627 | 288 to 352 | 0.11 |
| No floor in runs | Not measured | 847 to 1,000, four of six cut | 0.86 |

On a full link the gap's run has an equal share, so it closes soon anyway. Behind a slow node, waiting only leaves the link idle.
The lost prefixes had other causes: [a late reply](bugs/late-reply-inflates-the-window.md), [the second run after a drop](bugs/prefix-after-a-rate-drop.md) and [the rule for yielding](bugs/yielding-by-a-rate-estimate.md).
The window therefore has one estimate for idle time as before, and four more named constants.

## Still open

- **Real pauses.** In the engine-link benchmark at a 256th of the size, a random process was stopped for 50 to 350 ms every 0.3 to 1.2 s. Without eight shards, 7 of 144 measurements were under 0.85 (0.69 at worst), against 3 of 144
  before (0.55). That is three runs each, of a debug and a release build, and the newer one also exchanges progress less often. The cause was not isolated. Without pauses, on busy cores, 1 of 132 was under 0.85, and 7 of 22 with eight shards.
  So `calls_that_the_engines_link_cuts_deliver_a_prefix_of_what_it_carried` keeps its median of three.
- **A store beside a restore that fills the other direction.** Its replies wait behind the download. A simulated store of 0.55 s took 0.59 to 0.90 s, and now 0.59 to 0.81 s.
  `store_that_fits_its_timeout_is_complete_beside_a_restore_that_fills_the_other_direction` is the expected failure.
- **A round trip of 20 ms with slow start.** A first restore of 96 x 2 MiB takes 918 to 976 ms in the simulation, and the second 474 to 491, against a limit of 600 and 420.
- **A call with 80 ms beside blocks of 54 ms on the same node** needs a block in transfer to be interrupted. An equal share of the link, as with a second TCP connection, takes 108 ms. It was not attempted.
