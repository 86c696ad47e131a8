# Scale of release 0.2.0

These are the runs that release 0.2.0 (a434820) documented, with the commands of that commit. Circuit breakers have since replaced
its advice and checks. [scale.md](scale.md) has the earlier runs and the analysis.

Load on separate machines uses mostly 4 KiB blocks instead of 2 MiB, so the request rates are real and the byte rates are scaled down.
The peak rate is 30,000 block lookups and 4,000 writes a second from 400 clients, with a prefix hit rate of at most 0.87.
Every hit is compared in full. A late call returns more than 50 ms after its deadline.

## One machine

32 AMD EPYC cores and 128 GiB, over loopback.

### From 48 to 480 nodes

`kvfence-bench scale --nodes N`: a three-member etcd, 400 idle clients and three joins.

| | 48 nodes | 480 nodes |
|---|---|---|
| Start on an empty etcd, including its 6 s wait | 6.4 s | 7.7 s |
| etcd writes | 48/s | 483/s |
| etcd output | 0.05 MB/s | 0.52 MB/s |
| etcd CPU, three members together | 0.24 cores | 1.5 cores |
| etcd memory of a member | 66 MB | 245 MB |
| Further etcd output for one join | 0.4 MB | 21 MB |
| Further etcd CPU for one join | 0.5-0.6 s | 1.5-1.8 s |
| From a join until the last node has the ring | 0.56-1.08 s | 1.09-1.12 s |
| From a join until the last client has the ring | 0.09-0.92 s | 0.70-0.99 s |
| Client connections | 19,200 | 192,000 |
| Memory of a node with a 4 MiB arena, without and with the clients | 17.3 MB, 21.5 MB | 17.8 MB, 21.9 MB |
| Memory of a client | 0.54 MB | 4.9 MB |

The steady load is linear in the node count. The cost of a join or removal is quadratic, because every node then reads
every member. Changes within one heartbeat interval share that read. The memory figures leave out the kernel's sockets.

### 4,000 clients on 480 nodes

Calculated from the 480-node column. Each client keeps a connection to every node and fetches the whole ring after a change.

| Resource | From | Result |
|---|---|---|
| Connections | 4,000 × 480 | 1.92 million: 4,000 for a node, 480 for a client |
| Node memory | 10 kB for a connection | 40 MB |
| All clients connect to a node | 0.25 ms of node CPU for each | 1 CPU-s, over its I/O threads |
| Announcing one ring change | 16 notices for each client | 64,000 notices |
| Fetching one ring | About 30 kB for each client | 120 MB, spread over 500 ms and the nodes that have the ring |
| Polling the ring | Each client every 10 s | 14 MB/s in the whole cluster |
| etcd | Clients never reach it | As for 400 clients |

A node needs a hard descriptor limit above 14,000, and a client process 480 descriptors for each `Client`.

This size works [in simulation](#4000-clients). [On machines](#ten-times-the-peak) it keeps serving, but at about half of the full hit rate.

## Separate virtual machines

The machines are AMD EPYC with Linux 7.3, and three of them run etcd. The network is tunnelled in software, with a round trip of about 2 ms, and
takes more of a machine's CPU time than its node does. The machines differ in speed by up to a factor of 2, and each table is from one run.

kvfence lowers TCP's minimum retransmission timeout between hosts to 50 ms, which needs Linux 6.15. With the default of
200 ms, a lost packet can make a client give up on a healthy node for one request. On an older kernel, set `rto_min 50ms` on
the route.

The first two runs have no host caches, and use this command on each client machine:

```sh
kvfence-bench replay --workload tellwick --scale SCALE --block-bytes 4KiB --seed SEED --prefill --duration 60s --warmup 0% \
    --buffer-memory 512MiB --shard INDEX/COUNT --start-at TIME
```

### The peak rate

48 nodes run on 16 one-core machines, and 400 clients on six four-core machines. Six nodes are cut off for 20 s. No hit was wrong and no
call was late. Ranges cover one-second intervals.

| Phase | Prefix hit rate | Restore p99 | Longest restore |
|---|---|---|---|
| No fault, 20 s | 0.86-0.87 | 10-25 ms | 46 ms |
| Until the ring has removed the nodes, 6 s | 0.31-0.42 | 36-229 ms | 241 ms |
| With 42 nodes, 15 s | 0.68-0.84 | 10-27 ms | 37 ms |
| The nodes return empty, 2 s | 0.45-0.51 | 180-233 ms | 358 ms |
| They refill, 16 s | 0.63-0.83 | 15-55 ms | 80 ms |

### Ten times the peak

480 nodes run on 80 two-core machines, and 4,000 clients on 50 four-core machines, at 299,700 lookups a second. 48 nodes are cut off after 20 s.

| Phase | Prefix hit rate | Restore p99 |
|---|---|---|
| No fault, the first 2 s | 0.87 | 55-104 ms |
| No fault, 2 to 20 s | 0.57-0.82 | 157-248 ms |
| Until the ring has removed the nodes, 7 s | 0.30-0.41 | 248-408 ms |
| With 432 nodes, 33 s | 0.45-0.52 | 39-264 ms |

None of 9.5 million hits was wrong, and no other node lost its lease. The hit rate falls without a fault because clients avoid the nodes of a few
machines that are short of CPU time. In 180,064 requests, **14 stores were late**, by up to 204 ms after their deadline. The run is of commit `b37dca4`,
whose clients have no separate thread for deadlines; [the journal](scale.md#protocol-2-at-ten-times-the-peak-rate) has the analysis.

### Under faults

An [independent recorder and checker](independent-check.md#third-check) ran 30 client processes with host caches against 16 nodes behind
400 Mbit/s links, for 21 minutes. Nodes, clients, links and etcd failed in overlapping ways, beside purges and a maximum age.

| Calls | Hits compared | From host caches | Epochs removed | Purges | Wrong, stale, purged or expired hits | Largest overrun of a client that was not paused |
|---|---|---|---|---|---|---|
| 3,254,809 | 109,492,025 | 75% | 172 | 74 | 0 | 23 ms |

Node memory, descriptors and p99 between faults did not grow. A client's resident memory grew to a median of 33 MiB and at most 62 MiB, while its
live heap had a median under 3 MiB. In a shorter run, `MALLOC_ARENA_MAX=1` held it under 8 MiB.

## Simulated

These figures are simulated, on a virtual clock. The production client state machine, scheduler, block store and membership
machine run over modelled links. Processes take no CPU time, so the figures say nothing about a shortage of CPU. Each is one
deterministic run, with 48 nodes on 25 Gbit/s, 400 clients on hosts with 100 Gbit/s, 2 MiB blocks and a timeout of 1 s.
Host caches hold the 8,192 most popular blocks. No run had a wrong hit or a late call.

```sh
cargo run --release -p kvfence-simulation -- measure no-fault twentieth-rate --seed 1 --seconds 10 [--host-cache]
cargo run --release -p kvfence-simulation -- measure no-fault twentieth-rate --seed 1 --seconds 40 --load 0.1 [--host-cache]
```

### One bad node

Restore p99 in ms, from 2 s after the fault. The prefix hit rate is 0.86 without a fault, and at least 0.77 in every row. Bold
values exceed 1.5 times the fault-free one; [the journal](node-health.md#what-remains) has the causes.

| Scenario | Peak | Peak, host caches | A tenth of the peak | A tenth, host caches |
|---|---|---|---|---|
| `no-fault` | 49 | 23 | 21 | 19 |
| `megabyte-rate` | 45 | 21 | 22 | 18 |
| `twentieth-rate` | 45 | 21 | 22 | 18 |
| `quarter-rate` | 49 | **58** | **42** | 25 |
| `delay` (100 ms) | 45 | 21 | 22 | 18 |
| `heavy-loss` (5%) | 45 | 21 | 22 | 18 |
| `light-loss` (1%) | **218** | **165** | **318** | **224** |
| `false-advice` | 64 | 23 | | |

The longest restore at peak is 90 ms after `pause` or `cut` (80 ms with host caches), and 69 ms after `kill`, as without a fault.
No client avoids a healthy node on false advice, at twice the peak, or with `--client-gigabits 25` at 1.5 times the peak.

### Overload

| Scenario | Restore p99 | Prefix blocks a second |
|---|---|---|
| `no-fault --load 1.6 --seconds 6`, near the highest load | 144 ms | 40,400 |
| `triple-load --load 1.6 --seconds 5` | 320 ms | 65,700 |
| 2 to 4 s after its end, at the full hit rate again | 217 ms | 39,200 |
| `no-fault --load 6 --seconds 4 --host-cache` | 105 ms | 149,900 |
| `triple-load` with those flags; clients avoided a healthy node twice | 339 ms | 351,700 |
| 2 to 4 s after its end, at the full hit rate again | 80 ms | 149,000 |
| `no-fault --load 0.25 --seconds 6` | 21 ms | 5,830 |
| `greedy-tenant` with those flags: another tenant asks for twice what all nodes' links carry | 96 ms | 5,830 |

### 4,000 clients

`measure cut-tenth --nodes 480 --block-bytes 64KiB --seconds 12` runs ten times the peak request rate without host caches, and cuts off
48 of the 480 nodes. It takes several minutes.

| Time after the fault | Restore p99 | Longest restore | Prefix hit rate | Late calls |
|---|---|---|---|---|
| 0 to 2 s | 80 ms | 110 ms | 0.63 | 0 |
| 2 to 12 s | 80 ms | 120 ms | 0.75 | 0 |

| Control message | Count in 12 s | For each client and second |
|---|---|---|
| Relayed advice | 120,000 | 2.5 |
| Pings | 156,000 | 3.3 |
| Ring notices | 146,000 | 3.0 |
| Connection attempts | 48,000 | 1.0 |
| Advice from clients | 33,000 | 0.69 |
| Ring requests | 28,000 | 0.59 |

A client follows advice about only some of 48 nodes, so p99 stays at one stall timeout until the ring has removed them.
