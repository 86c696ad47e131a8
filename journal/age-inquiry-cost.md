# The CPU time of a writer's inquiry for ages

## Problem

With a maximum age, 240 nodes at 4,000 written blocks a second took 1.26 to 1.46 times the CPU time without one, and the goal is 1.3.
The Python client took 0.82 cores against 0.23. A store of 12 blocks sends about 14 `GetAges`, so each seemed to cost 95 µs on a node and 125 µs in the client.
The first guess was hidden work: pings, timers, rankings or maintenance passes.

## Method

All figures below are from 240 nodes with one I/O thread each and a client with 32, together on 5 cores of a loaded virtual machine, in a release build.
One tenant has a maximum age and one has none, so both cases use the same processes. CPU time and context switches are from each thread's `schedstat`,
over 4 s with 333 stores a second. Runs differ by about 10%.

## Roofline

A C program with 240 processes, each of which only calls `epoll_wait`, `recv` and `send`, takes 22 to 29 µs for each request at the same rates.
Its single-threaded client takes 13 to 16 µs. Each process sleeps for 50 ms between requests, so every one pays for a wakeup with cold caches.

## Node

The I/O threads take 0.56 to 0.68 cores against 0.33 to 0.41, which is about 60 µs for each request, or over twice the roofline. `strace` shows the same three system calls
and nothing else. The profile is flat: a third is the kernel, and no function of this project has 3%. The handover, the maintenance and the membership protocol do not depend on the tenant.

The node is unchanged. All of its threads take 0.96 to 1.18 cores against 0.77 to 0.94 (six alternating runs), and the ratio of the medians is 1.33.
**The goal of 1.3 is therefore missed.** The cost for each request is fixed, and the rule fixes the number of requests.

## Client

Each request woke the connection's thread up to three times: to send it, for the reply, and 10 ms later for a tick that found nothing to do.
Ticks time a node's silence, but the inquiry has its own timer. A request for ages on an idle connection therefore starts no tick. The ticks start
when that timer expires, with any further request, and with a reply on a connection that is being replaced. The ping prefers a connection that owes a reply.

| Client, with a maximum age | Cores, five alternating runs | Median | Context switches a second, median |
|---|---|---|---|
| Before | 0.55, 0.50, 0.50, 0.55, 0.57 | 0.55 | 14,500 |
| No tick (chosen) | 0.47, 0.45, 0.48, 0.47, 0.45 | 0.47 | 13,300 |

Without a maximum age, both take 0.19 to 0.22 cores, so the inquiry's own share fell by a quarter. Most of the rest is the wakeup of other threads:
with one I/O thread, the client took 0.32 cores before the change (one run).

## What did not work, or was not built

| Option | Result |
|---|---|
| Do not ask the node that has granted all blocks of the run | 12 requests instead of 14, but the nodes took 0.97 and 1.10 cores against 0.94 and 1.08, and the client 0.01 less. That node is awake for the upload anyway. Its answer also covers other open reservations. Dropped. |
| Cancel the tick at the reply | Not built. It adds a command and a timer to each round trip of a busy connection, also without a maximum age. |
| Collect the requests of several stores | Not built. One request in 50 ms reaches a node, so halving them would delay each commit by that long. |
| Write a request from the thread that has decided it | Not built. It would save one of the two remaining wakeups, but the socket and its TLS state belong to one task. |
| Stop polling the handover every 100 ms | Not built. The main and scan threads take 0.25 to 0.3 cores for 240 nodes in both cases, so it would lower the CPU time and raise the ratio. |

## Asking less

A grant now begins one inquiry for its run and all later ones, and each node gets one request for it. A run that is granted after a later one begins another.
Earlier runs are left out because they are mostly present: asking about 80 stored blocks would cost more than it saves.

Cells are the nodes' CPU time with a maximum age over that without, for three alternations of 4 s on the same processes, at 4,000 blocks a second.
All writes were confirmed. The runs had 5 cores of a machine with a load average of 55 to 125, and the two builds ran one after the other.

| Nodes, and blocks of each store | One inquiry for each run (67673e6) | One for many runs |
|---|---|---|
| 240, 12 of 1 KiB | 1.27, 1.53, 1.34 | 1.42, 1.35, 1.18 |
| 240, 12 of 128 KiB | 1.11, 1.22, 1.39 | |
| 240, 12 of 256 KiB | | 1.15, 1.31, 1.23 |
| 48, 80 of 1 KiB | 1.37, 1.73, 1.71 | 1.28, 1.71, 1.59 |

The gain is within the noise, except for the client in the last row: 0.21 to 0.22 cores instead of 0.23 to 0.25. On 240 nodes, the candidates of two runs hardly overlap.
**With blocks of 1 KiB, the goal of 1.3 is still missed.** The inquiry adds 0.2 to 0.4 cores at each block size, so the ratio falls as blocks grow. Blocks of 2 MiB were not measured.

The number of candidates cannot fall while a run may split at any key. Block `j` must be found from the keys up to its own, and its siblings must spread, so its node depends on key `j`.
The run's first target grants a block whose parent it has evicted in the same way, whether or not a copy remains on that node. So each new block takes one answer from another node. These options were not built:

| Option | Why not |
|---|---|
| Reuse the preceding restore's answers | A restore ends at the first miss, so it has asked only that block's candidates: 2 of 14 for a new prompt. |
| The run's targets remember each split for the maximum age | A target that has joined since then knows nothing. The records would need their own handover and place on disk, and a crash would lose them. |
| Clients cache a Bloom filter of each node's anchors, and add its age to their commits | It must be separate for each tenant, or it reveals prompts. With a disk it has an estimated 190 KB for each node, and an engine asks a node only about every 10 s. |
| Do not split the runs of a tenant with a maximum age | Without splits, one node takes 5.9 times the mean of the writes on Mooncake's trace. |

## Hits after the loss of a third of the nodes

After a kill of a third of 480 nodes, the hit rate stays lower than on 78f19f5 until their removal. To look for a cause besides the two targets of a run, one client stored
new, repeated and branching prompts of 80 blocks after a kill of 80 of 240 nodes, and another restored each at once. The table has two runs of about 1,000 prompts before the removal.

| For each second before the removal | Measured | Expected from the rule |
|---|---|---|
| Blocks whose store failed, all with `connection_failed` | 10 to 12% | 1/9, whose two targets are both dead |
| Restored part of a prompt | 0.53 to 0.60 | 0.55 for 10 runs |
| Blocks in a stored prefix that the restore missed | 0 | 0 |

After the removal, which took about 6 s, every prompt was restored in full. So neither the search nor the retries add to the loss. Only a third target would reduce it, to 1/27 of the runs,
at the price of one more candidate for each miss and each inquiry.

## On 32 idle cores

Three alternating runs of 6 s on AMD EPYC cores, with 240 nodes and 4,000 blocks a second. All 24,000 writes of each run were committed.

| Block | Nodes' cores without a maximum age | With one | Ratio |
|---|---|---|---|
| 1 KiB | 1.13, 1.08, 1.04 | 1.66, 1.47, 1.49 | 1.47, 1.36, 1.43 |
| 2 MiB | 3.82, 3.48, 3.65 | 3.99, 3.93, 3.85 | 1.04, 1.13, 1.05 |

The inquiry costs the same at each block size, so the ratio of 1.3 is missed only where a write itself is nearly free.
