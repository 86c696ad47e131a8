# Goodput at three times the sustainable load

## Problem

The goal is goodput (bytes in usable prefixes) above 90% of the maximum at three times the sustainable load.
[load-shedding.md](load-shedding.md) reached 85% on one node with 256 KiB blocks. A harsher set-up collapses, and
**the goal is not met**. Nothing below is in the product.

Scaled down: `scripts/measure_overload.py 22000 30000 66000`. Four single-threaded nodes share one core; 100 clients
have one connection to each; 64 KiB blocks; 1 s deadline. Each cell is one run of 3.5 or 4.5 s. Low-priority builds
and tests ran on the machine meanwhile, so differences under a factor of two may be noise. The rates divide by a
time that includes the last restore's return, which understates the rows whose calls run to the deadline.

| Variant | GB/s at 22,000 lookups/s | 30,000 | 66,000 | Restores ended by `node_stalled` / `node_suspected` at 66,000 | Hit rate back at 0.8 after |
|---|---|---|---|---|---|
| Product | 1.24 | 0.62 | 0.31 | 381 / 1,608 | 0.5 s (128 KiB blocks, 8 connections) |
| A. Fixed time slices | 1.01 | 1.13 | 0.30 | 207 / 1,681 | 0.5 s (the same) |
| B. A, with a position limit driven by timer lateness | 0.54 | | 0.35 | 275 / 1,417 | 1.0 s |
| C. Adaptive time slices | 1.07 | 0.31 | 0.21 | 0 / 0 | 2.0 s |
| D. C, with a position limit driven by queue wait | 0.60 | 0.53 | 0.58 | 0 / 1,096 | over 2.25 s |
| C on one node with the whole core | 0.99 | 1.17 | 0.65 | 0 / 0 | 1.5 s |
| D on one node with the whole core | 0.96 | 1.11 | 0.71 | 0 / 0 | 2.0 s |

## Three causes

1. **False stalls.** A connection sends up to 4 MiB before it yields. With 100 busy connections on a quarter of a
   core, one pass takes an estimated 800 ms, and clients take 200 ms of silence for a pause. Three reports make all
   clients drop the node. That sheds load, which is why recovery is fast, but it sheds far too much.
2. **Work behind holes.** Without false stalls (C), nearly every call runs to its deadline. Each node has then sent
   the first part of its share, and the prefix ends at the first block that any node did not reach. This fits C doing
   three times better on one node than on four; the wasted bytes were not counted directly.
3. **Slow verdicts.** In D no client saw a stall, yet `node_suspected` ended 1,096 restores. That leaves the monitors'
   verdict on the busiest node, which costs most prefixes when there are only four nodes.

## What was tried

- **A** ("Bound a pass over a node thread's connections to 60 ms") gives each connection 60 ms divided by the number
  of connections. The wrong guess was that this bounds the pass: slices count elapsed time, and while other processes
  hold the core only one slice expires.
- **B** (not committed) refused gets beyond a chain position, which fell by an eighth with each late timer. The stalls
  of A hid any effect.
- **C** ("Shrink time slices while a node thread runs late") divides the slices by the measured lateness. It ends the
  false stalls and exposes cause 2.
- **D** ("Refuse gets beyond an adaptive chain position under overload") holds the mean queue wait at 12% of the
  timeout. It sheds nearly all writes first and has a p50 of 81 ms at 66,000, where C has 1,540 ms. But it halved the
  goodput at the sustainable load in its one run, and its limit rises too slowly afterwards.

## Choice

The product stays as it was: no variant is better at all loads, and none went through the fault scenarios. D is the
most promising. It needs a limit that recovers faster, and no slow verdicts while nodes report overload.
