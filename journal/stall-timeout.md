# Timeouts that follow the faults that have ended

## Problem

Two fixed times decided that a node had failed: 200 ms of silence, and 3 s of a slow link. Shared machines exceed both without a fault.

On 12 nodes and 24 client machines that also carried other traffic, 3 to 6% of the restores ended as `node_suspected`, and 0.1% as `node_stalled`. In the traces, one node took 23 to 45 ms for a block instead of 5,
for 2 to 6 s. The breakers opened after the confirmation, mostly as that ended. (A complete restore can have that reason too: its first new block has it if the avoided node is a candidate.)

## Options

A fault that will end looks like one that will not, so any fixed time trades one for the other. The figures are the sum of all restores' times until ready, in seconds, with two seeds each.
They are simulated and scaled down: 8 nodes at the peak load, `--node-gigabits 3.125 --client-gigabits 12.5 --block-bytes 256KiB --compute-time-per-block 12ms`. A temporary patch printed the sum, and added the short and repeated faults.

| Option | A fault that ends | One that lasts | Verdict |
|---|---|---|---|
| A stall timeout of 400 instead of 200 ms | One pause of 300 ms: 78, 77 instead of 78, 79; no cut restore instead of 3 | A pause of 20 s: 165, 184 instead of 147, 165; the longest restore takes 446 ms | Loses. Without a fault, the sum is 75, 74. |
| A confirmation of 10 instead of 3 s | A quarter of the rate for 4 s: 156, 138 instead of 162, 142 | For 40 s: 547, 573 instead of 524, 528 | Loses |
| 100 ms only under an eighth of the others' rate, instead of a quarter | A seventh for 4 s: 180, 171 instead of 165, 171 | For 40 s: 538, 549 instead of 503, 518 | Loses. With host caches it gains in the first case. |
| The opening needs a current majority of references | No change | 525, 537 instead of 524, 528 | No gain |
| Wait longer if the node's kernel acknowledges | Not built. A paused virtual machine does not acknowledge, and a process that is stopped for 20 s does. | | |
| **Both times follow the faults that have recently ended by themselves** | Below | Unchanged after a quiet time | Chosen |

## Design

`health/peak_delay.rs` keeps the longest delay of the last 30 s. A timeout is four times that, between its former value and four times as much. A delay beyond that limit does not count, because no wait would have helped.

- For the stall timeout, the delays are those of replies from nodes whose breakers are closed. This replaces the separate constant for four round trips.
- For the confirmation, they are the durations of verdicts on slow links that have ended. All clients get the same notices, so they learn at once.
- [A silence of all nodes](bugs/own-link-pause-stalls-nodes.md) counts as the longest delay.
- A node that answers again after a stall is asked by every read that finds no other copy. Before, a read with a timeout of 1 s avoided it for the whole hold time, up to 30 s.

## Results

The same setup for 20 s, with seeds 31 and 32. Before is the same commit without these changes and the [samples](bugs/full-client-link-opens-breakers.md). Without a fault, the sum is 188, 186.

| Fault | Sum, before | After | Restores that end as `node_stalled` or `node_suspected`, before | After |
|---|---|---|---|---|
| Every 750 ms, one of four nodes pauses for 300 ms | 291, 306 | 272, 273 | 160, 149 | 33, 28 |
| One of four nodes has a quarter of its rate for 2 to 6 s, every 5 to 9 s | 264, 275 | 253, 244 | 71, 76 | 0, 0 |
| One node keeps a quarter of its rate | 294, 327 | 294, 331 | 578, 572 | 574, 567 |
| The same with client links of 8 Gbit/s | 303, 336 | 304, 337 | 580, 573 | 579, 569 |

With seeds 11 to 13 and before the change of the confirmation, a pause, a cutoff, a twentieth of the rate, 1 MB/s and a delay of 100 ms recomputed within 2 GPU seconds of what they did before.
These changes were not yet measured on separate machines.

## Costs

- After a delay of over 50 ms, a node that really fails costs each client's first calls up to 800 ms instead of 200. A link that stays slow after another has recovered is avoided after up to 12 s instead of 3, and a very slow one after up to 3 s instead of 0.1.
- Each client learns about silences by itself. Its first sudden pause after a quiet time [still ends a restore](bugs/limits-of-failover.md#the-trade-off-at-a-pause-of-300-ms).
- The flow control has more constants, not fewer: seven were added and one removed. No existing rule became needless.
