# Equal progress for the shards on one link

## Problem

With tensor parallelism, 4 or 8 processes each restore a shard of a prompt over one link, and the engine uses the shortest prefix. That was 0.22 to 0.67 of what the link carried
([the check](link-check.md)). The link divides itself by TCP streams. A process has a stream for each node in its [window](chain-order.md), a faster one has a larger window, and two that meet on a node halve their shares.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Equal bytes in the queue, as in Vegas | The queue is in the nodes' schedulers and sockets, not at the link. A block is larger than a stream's window, so the share follows the number of streams, which is never below one. Equal rates also repair no earlier lag. |
| Pacing at the link's rate over the number of shards | The client knows neither. With an error of 10%, seven shards take 70% of the eighth one's share. |
| Lockstep of calls that name the same prompt | Shards have unrelated keys, and SGLang and LMCache pass no whole chain. It would not help separate engines. |
| One window and one rate for the host | It couples all calls of all processes, also where the link is idle |
| **Each client counts its lead over the last one as payload in flight** | |

Each client keeps its own window and rate. Because the window shrinks towards the deadline, so does the allowed lead, and the shards end within about one block of each other.
Positions count the bytes of a client and not those of a call, so slot rings and several concurrent prompts need nothing further.

The exchange is a read and a write of a small file, without a mapping (which a truncation would turn into SIGBUS) and without a lock. The shards of an engine on one machine share `/dev/shm` anyway, for NCCL.

With real processes at a 256th of the size, eight shards first had 0.37 and 0.50. Each had a least window of 256 KiB, and some had measured the link alone. A client with peers now uses at most an equal share
of the rate, and of that least window. Three runs then gave 0.87 to 0.90 for restores and 0.81 to 0.94 for stores.

## When a client does not wait

- **The last peer waits for something else,** such as a slow node. Waiting would then leave the link idle. A client drops its lead while under half of the link is in use, so such a peer costs the others at most half of it.
- **The last peer needs a much smaller share,** and the link can carry all calls in time. [A check](link-queue-check.md#the-progress-file) found that half of the link was too little there.
- **Its call will not be cut.** At first every long transfer waited. `overload_ends_prefixes_early_and_the_cluster_recovers`, in which the nodes are the bottleneck, then had a p99 of 340 ms against its limit of 333.
  Now only a call that needs over half of an equal share waits.

## Results

In the simulation, the shortest prefix over what the link can carry, in six rounds, on a clock that may be off by 4%:

| Shards, block size of each, link | Restores | Stores |
|---|---|---|
| 4 x 10 MiB, 25 Gbit/s (0.64 before) | 1.02-1.03 | 1.03 |
| 8 x 5 MiB, 25 Gbit/s (0.39 before) | 0.99-1.03 | 1.03 |
| 8 x 5 MiB, 100 Gbit/s | 0.98-1.04 | 1.02-1.04 |
| 8 x 2 MiB, 6 Gbit/s | 0.89-0.94 | 0.94-0.96 |
| 4 x 40 MiB, 25 Gbit/s | 0.91 | 0.91 |

Real clients, in `links --engine-link 10MiB,40MiB --divisor 1 --nodes 4 --hosts 1 --host-gbit 10 --node-memory 2GiB --threads 1`, gave 0.95 to 0.99 for 4 and 8 shards in three runs, with one exception of 0.59.
In that run the link stayed busy long after the deadlines of single clients too, probably with [link trials](link-statements.md).

Eight Python processes on 2 Gbit/s had 0.95 to 0.98, and 0.67 to 0.84 without the file. When one was stopped or killed during the call, the other seven took the whole link, within one block of each other.

Equal progress has one cost: all clients have an incomplete block at the deadline. Four separate engines with 7 blocks of 40 MiB each kept 0.72 to 0.95 together.

It also ended the rounds in which four separate engines lost their prefixes, because no share falls during a call any more.

## Cost where the nodes are the bottleneck

`links --nodes 12 --systems kvfence-uncached --warmup 10s --loads 1,2,3 --no-search`, scaled down, with seeds 601 and 602, on 8 cores. Without the file, clients still try each exchange.

| Load | With the file: p50, p99 in ms | Without it | Hit rates |
|---|---|---|---|
| 1 | 22, 69 and 22, 51 | 23, 70 and 22, 51 | Equal |
| 2 | 122, 246 and 63, 128 | 120, 251 and 61, 126 | Equal |
| 3, an overload | 281, 365 and 285, 352 | 270, 336 and 272, 346 | 0.661 and 0.688, against 0.662 and 0.694 |

A client could leave its peers when a node announces a wait. That was not built, because one busy node would then let a shard run ahead.

## A wrong guess

New clients with 10 Mbit/s each kept a fifth of their first call, and the assumed rate of 10 MB/s was blamed. The first window of 500 KB was harmless. But the floor in runs divided that *assumed* rate by the
*measured* rate of the first block, concluded that 19 nodes were needed to fill the link, and requested 80 blocks. It now waits for a measured rate, and the shares are 0.85 or more.
