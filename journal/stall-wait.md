# Waiting for a stalled node

## Problem

One silence of 200 ms ended a restore's prefix, even with 8 s left. The node's breaker then stayed open for up to 30 s, in which its blocks were `node_suspected`.
On separate machines, `node_stalled` ended 4% of the restores ([where-the-time-goes.md](where-the-time-goes.md)). `overloaded` ended 20%, and this entry does not change that.

The stall timeout made two decisions at once: that the client avoids a node, and that a call gives up on its blocks.

## Options

| Option | Result |
|---|---|
| A stall timeout that grows with the call's timeout | Not built. A long call would delay the breaker, and so the substitutes and the stores, and its gets would hold the client's window. |
| A second call from each adapter | Not built. Each would need the same rule, and none knows when the node answers again. |
| Wait for each call's full share, counted from its own start | Not built. Every call of a 20 s pause would wait, until the node's removal. |
| **The breaker stays as it is. A read that finds no other copy waits for the node's ping, counted from the start of the silence.** | Chosen |

The wait has two limits. A fifth of the remaining time gives 200 ms at the default timeout, so calls of 1 s behave as before. They must:
[no client can wait out 300 ms](bugs/limits-of-failover.md#the-trade-off-at-a-pause-of-300-ms) and also end within 300 ms in a long pause.
The other limit is the time to compute the missing tokens. If that time is right, waiting costs at most twice the better choice. It also spares the miss at a prompt's end most waits.

A node that answers again is asked by the reads that could have waited out its last stall, after the other candidates. A slow link, late pings or an overload end that.
A waiting call takes its frontier back. Otherwise calls that wait for two nodes hold the whole window.

## Measurements

Scaled down, on two cores, with a timeout of 8 s; seeds 1, 2 and 3. Before (e0d23506) and after ran alternately, except that the runs with 50 µs of the first two faults followed the others.
Each row covers 540 to 770 requests, so a p99 is about the sixth slowest. No hit was wrong, and no call was late.

```sh
sudo kvfence-bench links --systems kvfence-uncached --nodes 8 --hosts 8 --clients-per-host 2 --process-per-host --divisor 256 --threads 1 --warmup 20s --loads --no-search \
    --compute-time-per-block 12ms --reference skip --deadline 8s --timeline 30s --timeline-load 0.5 --seed 1 --fault FAULT
```

| Fault | Version | Prefix hit rate | Compute time, s | p99 of the restore, ms | p99 of restore and computation, ms |
|---|---|---|---|---|---|
| `pauses=300ms/3s@3s:0-3` | Before | 0.841, 0.848, 0.820 | 120, 108, 136 | 270, 266, 283 | 1,606, 1,196, 1,466 |
| | 100 µs a token | 0.867, 0.871, 0.871 | 100, 92, 98 | 336, 315, 334 | 557, 532, 524 |
| | **50 µs** | 0.867, 0.871, 0.871 | 100, 92, 98 | 336, 319, 342 | 553, 516, 522 |
| `pause@3s+20s:0` | Before | 0.740, 0.754, 0.735 | 162, 148, 169 | 244, 241, 239 | 1,425, 1,376, 1,556 |
| | 100 µs | 0.733, 0.751, 0.742 | 166, 150, 164 | 1,311, 1,556, 1,335 | 2,458, 2,425, 2,195 |
| | **50 µs** | 0.734, 0.749, 0.742 | 165, 151, 164 | 987, 946, 823 | 1,827, 1,802, 1,761 |
| `loss=5%@3s:0` | Before | 0.773, 0.772, 0.781 | 184, 175, 179 | 73, 81, 89 | 1,425, 1,417, 1,516 |
| | **50 µs** | 0.769, 0.771, 0.778 | 186, 176, 182 | 81, 80, 67 | 1,442, 1,417, 1,524 |

With `delay=300ms@3s+1s:0-1,delay=300ms@10s+1s:2-3,delay=100ms@15s:4`, the 50 requests around the first delay had a hit rate of 0.54, 0.54 and 0.50 before, and 0.69, 0.78 and 0.78 after.
The slowest restore among them took 0.3 to 0.6 s before, and 1.4 to 1.6 s after. The compute time from 3 s on fell from 199, 190 and 200 s to 184, 168 and 178 s.

**The price is in a long pause:** the reads of its first 1.6 s wait in vain, which adds 0.2 to 0.4 s to the p99 of restore and computation. Its recomputation is unchanged.
A lossy node is failed over as before. The runs on separate machines were not repeated.

## Wrong guesses

- 100 µs a token should have allowed for the GPU time that other requests lose. It saved no hit, and cost 0.4 to 0.6 s more in the long pause.
- The limit first counted the tokens behind each waiting run. A late run then gave up while the call was waiting for an early one anyway: 112 of 128 blocks.
- The token limit first applied to a node that answers again too, although asking it takes no wait: 120 of 128 blocks.
