# One session type for the node and the simulation

## Problem

The simulation had its own 530 lines of request handling. They had no authorization and no limits, so the random
schedules checked a copy, and each new request had to be written twice.

## Options

| Question | Chosen | Rejected without building |
|---|---|---|
| Output | A request returns one `Action`, and a write passes its frames to a closure, which encodes them in place. | A queue of actions, as in the client: a write of 512 small blocks would allocate for it. |
| Requests during a blocked write | The reader calls the session at once, and encoded responses wait, up to 512 KiB. | Keeping the queue of jobs: a channel, a semaphore and a second match over all requests. |
| The simulation's 48-byte blocks | `stored_block_bytes` separates the size in the store from that of transfers. | Real sizes, which need the memory of the cluster. |
| A pause between a commit's lease check and the commit | The simulation pauses between reading the clock and the call. | A commit in two steps that only the simulation needs. |

## Result

The simulation detected all its deliberate defects as before. With 16 nodes, its fault-free p99 and hit rate were
unchanged (68.9 ms, 0.867), and at three times the load they went from 350 ms and 0.671 to 335 ms and 0.668.
[request-shedding.md](request-shedding.md) has the instruction counts.
