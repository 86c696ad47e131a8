# Measuring recomputation

## Problem

A miss returns quickly, so restore latency rewards a client that gives up. The user pays for it in compute time. The benchmarks also
stored a missed block at once, which hid that every request for a prompt computes it until the first one has finished.

## Method

With `--compute-time-per-block 12ms`, a request stores its missed blocks only after computing them. It holds no buffer meanwhile: under a
fault, that would make other restores wait for the load generator. The *recomputation* of a fault is the compute time beyond that of the
same requests without the fault, until 240 s after the last event. `links` makes that reference run on a fresh cluster. For a join or a
leave, the reference has the final nodes from the start.

```sh
sudo kvfence-bench links --systems kvfence --loads --no-search --compute-time-per-block 12ms --fill-nodes --process-per-host \
    --buffer-memory 1GiB --nodes 24 --seed 1 --repeats 3 --timeline 270s --fault pause@10s+20s
```

Two undisturbed runs of one seed differed by under 1 GPU second in their first 10 s, of 250.

## Faults without netem or control groups

The kernel has no `netem`. A routing rule in the router sends packets through a TUN device, and a thread returns them late or drops them.
`--round-trip` delays only what hosts send, which is a fraction of the bytes, and keeps packets of 64 KiB whole. For a loss, the kernel splits them
first, so that segments are lost independently. A CPU quota stops the process with SIGSTOP for the rest of each 100 ms, because a control group
would outlive a killed benchmark.

## Fitting a machine with 8 cores

Each run had a virtual machine of its own, with 8 AMD EPYC cores and 32 GiB. The estimate from 32 cores was that load 1 needs about 4. It was wrong.

| Testbed | Mean CPU use | Result |
|---|---|---|
| 48 nodes, 400 client processes, divisor 128 | 0.91 | A killed node exhausted the CPUs, and the hit rate stayed at 0.01 |
| The same with divisor 256 | 0.77 | The same from the node's removal on |
| 48 nodes, `--process-per-host`, divisor 256 | 0.45-0.74 | Undisturbed runs are fine. 7 of 10 runs with a fault had seconds above 85% CPU, and up to 5 times the recomputation. |
| **24 nodes, 200 clients, `--process-per-host`, divisor 64** | 0.20-0.56 | 1 of 20 runs had such seconds |

The second run passed the test for a machine-limited step, which looks at the mean. A timeline is therefore machine-limited if any one second is.
Halving the nodes also halves the prompts and the rate, so the loss of one node costs about as much.

## Release 0.2.0 (a434820)

Seeds 1, 2 and 3 on `tellwick`, unless noted. † marks a machine-limited run. There was no wrong hit in 226 million. One machine-limited run had two late calls.

| Fault | Recomputation with 24 nodes, GPU s | With 48 nodes | Simulated, 48 nodes |
|---|---|---|---|
| Crash | 520, 390, 389 | 450, 675 †, 415 | 506 |
| Pause of 20 s | 681, 531, 534 | 598 †, 1,707 †, 531 | 661 |
| Cutoff of 20 s | 691, 553, 535 | 1,973 †, 3,597 †, 766 † | 661 |
| Pause of 20 s on `conversations` | 617, 546, 915 † | | |
| A twentieth of the link rate for 300 s | 15,927 | | 11,233 |

| With 24 nodes | Longest restore, ms | Restore p99 from 5 s on, over the undisturbed | p99 of `ready_ms` in the first 10 s |
|---|---|---|---|
| No fault | | 27 ms | About 300 |
| Crash | 71, 163, 138 | 1.07, 1.58, 1.37 | 1,417, 1,368, 1,425 |
| Pause | 91, 98, 93 | 0.97, 1.00, 0.93 | The same |
| Cutoff | 93, 103, 95 | 1.10, 1.06, 0.93 | The same |

The reference ran on another machine, and undisturbed p99 ranged from 25 to 38 ms between machines, so a p99 ratio is uncertain by up to 1.4.
With the slow node, p99 from 30 s on was 0.95 times the undisturbed, which shows how little p99 says.

With 3 of 24 nodes cut off for 30 s, the worst 2 s from 5 s on had a hit rate of 0.65, and their return lowered it by 0.35. With 6 of 48 †, these were 0.21 and 0.63.

## The trace failed because of the search

On Mooncake's trace, kvfence failed the hit rate above load 1.6, with its busiest link at 56%. After an overloaded step, `links` ran that step's
requests again, to store the prefixes that it had dropped. The nodes saw each of these blocks twice, and their policy kept them as reused. The LRU
model saw them once. Later steps fell up to 0.08 below the model, and the search bisected downward. Storing the blocks without a restore would not help,
because a duplicate put also counts as use. `links` now continues the stream for 30 s instead.

| Same programs, 12 nodes, `--loads 1,3.5`, seeds 1 and 2 | Highest load | Busiest link | The next step fails |
|---|---|---|---|
| Repeating the step | 1.54, 1.80 | 0.58, 0.60 | `hit-rate` |
| Continuing the stream | 2.77, 2.56 | 0.88, 0.83 | `p99`, `truncated` |

memcached held 3.50 and 3.24 there, with the old search. Among 12 nodes, the blocks that all requests share do not overload their server as they do among 48,
where it holds 1.74. The ratio for 48 nodes has yet to be measured again.
