# One round trip for a restore

## Problem

With a host cache, a restore probed every block and then sent its gets, so a block from a node took two round trips. The goal was p50 and p99 within 1.1 times
memcached's at the peak, and 1.3 times in a flash crowd or with the host cache off. **`tellwick` meets it. Conversations, a cache that is off and most flash crowds
do not**, mainly because a run puts 8 blocks on one link.

## Method

`kvfence-bench links --loads 1 --no-search --process-per-host --buffer-memory 1GiB --step-duration 10s` on VMs with 8 AMD EPYC cores, scaled down by 64. Each seed ran on one VM.
"Before" is 46b43f9. Cells are p50/p99 in ms. No hit was wrong. The CPUs were 20 to 75% busy, which adds noise: kvfence takes more CPU time than memcached at this block size.

## Where the time goes

The median restore of `conversations` on 24 nodes, with a round trip of 2 ms:

| Part | ms | How it is known |
|---|---|---|
| 80 blocks on the host's link | 14.0 | Calculated |
| One round trip | 2 | With it, memcached takes 16.8 on idle links |
| The probe | 2.1 | On idle links, 20.9 before and 18.8 without it |
| Runs that share a node, and queues of whole runs | 3.5 | A FIFO model of the links gives 18.2/41 for runs of 8, 16.0/33 for 4, and 14.7/30 for single blocks |
| Not attributed | 3 to 4 | Seed 3, with the least busy CPUs, took 25.6 |

The model has no round trips and no CPU time. With 48 nodes it gives 17.2/36 against 14.6/31, so no change to the client reaches 1.1 with runs of 8.

A wrong guess: after a short warm-up, the host cache seemed to double the CPU time and to add 8 ms to p99. The likely cause is that the caches were still allocating their pages. After
the default warm-up, restores took 19.1/47 with the cache and without it.

## Gets in place of probes

| Option | Result |
|---|---|
| **Check the host cache by key, probe the blocks that have a copy, and get the others** | Chosen. It extends the path of a client without a host cache, and changes no message. |
| A conditional get that names the host's commits | Not built. It needs the same check, and a new request. It saves a further round trip only if a key was stored again. |
| Check only the ends of a run (d942106) | Removed. It takes 4 system calls instead of 16 for a cached run, but at load 4 the client took 2.1-2.3 CPU seconds for each GB, against 1.7-2.2. |
| Ask the next owner at once where the copies end | Not built. A fully cached restore still takes a second round trip to find that its tail is absent. That overlaps the copying, and its median is half of memcached's. |

The check is a hint: a wrong answer costs a round trip or a transfer. It runs as a task, so the caller's thread reads no file. If an owner last announced a wait, the whole call is
probed as before, so that little is sent behind a refusal. Fallback members are always probed. A block's popularity comes with the block, and its node's weight with the last probe or recheck.

Seeds 1, 2 and 3 on 24 nodes, with this change alone:

| Workload, round trip | Before | After | memcached |
|---|---|---|---|
| `conversations`, 2 ms | 29/58, 31/67, 26/68 | 23/51, 28/71, 23/65 | 16/37, 20/46, 15/34 |
| `conversations`, 0 | 20/46, 24/55, 20/60 | 20/47, 19/51, 20/58 | 14/33, 14/32, 13/31 |
| `tellwick`, 2 ms | 7.9/37, 7.6/35, 9.3/37 | 8.5/36, 8.8/33, 9.0/34 | 19/40, 17/38, 18/40 |
| `tellwick`, 0 | 4.3/30, 4.6/29, 4.5/29 | 4.8/32, 4.4/28, 5.6/31 | 16/38, 14/31, 15/34 |

"Before" ran first, on fresh VMs. With 12 nodes and the order reversed, `conversations` at 2 ms went from 29/70, 26/68 and 26/67 to 23/62, 23/62 and 25/69, and restores on idle links from 20.4-22.1 to 18.0-18.7.
The check adds about half a millisecond to the median of `tellwick`, whose restores are mostly cached.

## The flash crowd

On 48 nodes (`--divisor 128 --warmup 60s`), p99 is either about 35 ms or over 250, where restores give up. Each of 100 hosts must fetch the new prompt once. One run keeps its node's link 91% busy
at the start, and 63% of the prompts have two of their ten runs on one node. In the slow seeds, the busiest node sent 1.2 s more than the mean, which is two runs for each host.

| Option | Seed 1 | Seed 2 | Seed 4 | Seed 5 | FIFO model, two runs on a node |
|---|---|---|---|---|---|
| Before | 255, 256 | 276 | 253 | | 387 |
| Gets in place of probes | 255 | 279 | 264 | 35 | |
| With faster admission (a9914af) | 261 | 289 | 268 | 32 | 299 |
| **With withdrawn gets** | 209, 211 | 261, 239 | 196, 215 | 39 | 215 |
| With both | 240 | 244 | 190 | 36 | 159 |
| Withdrawn gets and `--run-length 4` | 37 | 56 | 34 | | |
| memcached | 30, 35 | 49 | 248 | 79 | |

The model's restores never give up. With the ten runs on distinct nodes, it gives 27 ms.

**Faster admission** counted uses a second time, with a half-life of 250 ms, so that hosts admit a block after 5 uses instead of about 17. It was removed: it gained nothing that these runs
can show, and takes 8 bytes for each block. A block's popularity is read when it is sent, so behind a long queue it is high already.

**Withdrawn gets.** While a host's first restore waits at the busy node, its later ones queue for the same blocks. Waiting for the first would make one process depend on another. So each sends its get,
and checks the host cache on each tick of 10 ms. Once all blocks are there, it cancels the get and probes them. The connection's task gives up the get only if no block has begun, and tells the state machine
afterwards, so a block never has two writers. A block is withdrawn at most once, because its copy may be of an earlier commit.

This lowered the share of truncated restores from 0.3-1.3% to 0-0.4%. With seed 3 and a round trip of 2 ms it gained nothing: 255 before, 248 after. The random schedules withdraw only 50 gets in 5,000 seeds, so they were also run
with every offered get withdrawn: 4,507 in 20,000 seeds, without a violation.

With 24 nodes the crowd is half as large. At 2 ms, p99 was 34, 44 and 51 against memcached's 38, 38 and 36, and 34, 42 and 49 before. With 48 nodes and 2 ms, one run of three exhausted the CPUs, both before and after.

## What runs cost

Seeds 1, 2 and 3 on 24 nodes, without a round trip:

| Case | Runs of 8 | Runs of 4 | memcached |
|---|---|---|---|
| `conversations` | 20/47, 19/51, 20/58 | 17/41, 16/38, 17/45 | 14/33, 14/32, 13/31 |
| `tellwick` with the host cache off | 22/59, 22/65, 21/53 | 19/55, 18/43, 17/45 | 16/38, 14/31, 15/34 |

With the host cache off and 2 ms, runs of 8 took 26/67, 27/68 and 24/57. Shorter runs lose more of the prefix when a node is lost; see [placement](placement.md).

## Highest load

`--nodes 8 --prompts 2000 --node-memory 96GiB --warmup 300s`, in which each host has the traffic of the full deployment. memcached balances better on so few nodes, so the ratios are lower than on 48.

| Workload | Before | After both changes | memcached |
|---|---|---|---|
| `tellwick` | 6.23, 5.84, 5.35 | 6.23, 5.87, 5.62 | 2.40, 2.34, 2.36 |
| `engine-cache` | 6.47, 3.83, 3.83 | 6.39, 5.37, 1.92 | 4.70, 4.53, 4.13 |

The low figures of `engine-cache` have another cause. In both versions, clients opened circuit breakers without a fault, because their baseline rate was 2 to 8 times that of any link. With the verdict
of a slow link disabled, the seeds held 6.36, 6.92 and 6.53.
