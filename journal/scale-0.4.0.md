# 4,000 clients on 480 nodes with protocol 3

## Question

Do 4,000 clients on 480 nodes with a maximum age hold the full hit rate without a late call? Is the hit rate back within 0.03 after 30 s when all clients restart at once,
when 48 nodes are cut off and return, and when etcd is down for 2 minutes?

One machine cannot answer this. [The last run at this size](circuit-breaker.md#4000-clients-on-480-nodes) needed over 3 minutes after a restart, because of its 1.92 million
connections, and [the fix](client-restarts.md) was measured with a tenth of them. The cluster has the size of that run, so that the two can be compared.

## Method

Virtual machines on shared hosts, whose traffic goes through a tunnel process on each machine. The tunnel and its kernel work take more CPU time than the nodes, and processors differ by up to a factor of 2.
Three etcd members have a machine of 2 cores each. Nodes have a secret, host names, one thread, 128 MiB and `--default-tenant-max-age 24h`. Each client machine runs

```sh
kvfence-bench replay --workload tellwick --scale 10 --block-bytes 4KiB --seed 1 --request-seed N --warmup 0 --interval 5s \
    --processes 3 --threads 1 --generator-threads 1 --host-cache 64MiB --shard INDEX/COUNT --connect-at TIME --duration SECONDS
```

after a prefill. That is 300,000 lookups a second with a deadline of 1 s, and **blocks are scaled down**. The full hit rate is 0.867. A restart is the end of one replay, and the start of another 2 s later.
The load generator was built without link-time optimization, and so were the nodes of the second run.

## First run: a brief overload became permanent

e0d23506, 80 node machines with 2 cores and 50 client machines with 4. No hit was wrong in 17 million, but everything else failed.

- The hit rate rose to 0.80 after 35 s, and then **fell to 0.65**. 1,092 calls were late, 1,075 of them without a core.
- The node machines had 0.7 idle cores on average. One after another, 6 of them went to none and to 5,000 to 13,000 retransmissions a second, and stayed there. Four began after 30 s or more of normal service.
- At the restart, the node machines retransmitted 16,000 segments a second on average. On every client machine a client got no ring from the three seeds within 6 s, so `replay` exited. The cutoff and the outage were not run.

The first guess was that opening connections still costs too much. But the first start had its rings within 2.2 s, and 78 of the 80 machines recovered from its handshakes. These were the causes:

1. **Retries grew with the clients, and the load did not.** A client asks a given node about every 24 s. Once that stalled, it pinged the node, replaced the connection after 400 ms without an acknowledgement, and repeated the handshake every few seconds.
   A late reply was followed by up to 10 pings in a row. Each stalled request thus added a client that sent many times its usual share, until all 4,000 did.
2. **Closing connections cost as much as opening them.** The exit sent 1.9 million FINs at once. Each takes up to four segments, and both sides repeat theirs after 50 ms.

| Option for the first cause | Verdict |
|---|---|
| A long pause before each ping | Closing a breaker takes two pings, so each brief stall would cost 20 s. |
| Forget an open breaker instead of pinging | Each request would become a request, a ping and a handshake. That is still several times the usual load. |
| Ping only when a call needs the node | An idle client would never close its breakers, and the first call after each fault would miss. |
| **Wait longer before replacing a silent connection, and after a late ping or a failed handshake** | Chosen. The first ping is sent at once and stays outstanding, so TCP's backoff paces the retries, and a node that drains its queue closes every breaker. |

Only the last was built. The delay is 50 ms for each member above 64, so smaller rings behave as before. It has two costs in a large ring: a connection that the network drops silently is replaced after 21 s instead of 0.4 s,
and a node that is 40 to 200 ms late, but never stalls, is avoided after minutes instead of 1 s.

For the second cause, a client's sockets have `SO_LINGER` 0. A close is then one reset, which nobody repeats. If it is lost, the node's keepalive ends the connection.

Each change by itself, with 120 clients and 240 nodes on 12 busy cores of one machine (a delay of 8.8 s). The packets to 8 nodes were dropped for 10 s.

| | e0d23506 | Changed |
|---|---|---|
| Packets a second to those nodes, 6 to 10 s into the fault; 440 to 450 before it | 1,027 and 1,128; 1,033 and 1,096 | 595 and 663 |
| Segments in about the last second of the run and its exit, 29,000 connections | 110,000, 94,000, 122,000 | 41,000, 38,000 |

Two more runs of the changed client are not in the table. The machine's load average was over 160 then: one did not end within 110 s, and the other had a hit rate near 0 before the fault, and 414 late calls.

## Second run

fa1221f5 with both changes. **The machines changed too:** 160 node machines with 2 cores, and 64 client machines with 4. Each client machine had its own three seeds, as it would from a DNS name for all nodes.
So this run does not show the gain of the changes alone, nor that the first run's machines would now suffice. The run was not repeated.

| Seconds | Event | Hit rate of each 5 s from then on | p99 of the restores, ms |
|---|---|---|---|
| 0 | All clients start | 0.853, 0.851, 0.860, 0.860, 0.857, 0.865, 0.864, 0.861, 0.862, 0.864, 0.865, 0.865 | About 1,000 for 25 s, then 184 to 303 |
| 62 | All clients restart | 0.512, 0.845, 0.858, 0.862, 0.866, 0.867, 0.866, 0.861, 0.867, 0.853 | About 1,000 for 15 s, then 106 to 375 |
| 112 | 48 nodes are cut off | 0.606, 0.685, 0.810, 0.829, 0.835, 0.840, 0.847, 0.849 | About 1,000 for 10 s, 520, then 89 to 110 |
| 154 | They return | 0.836, 0.830, 0.852, 0.855, 0.856, 0.857, 0.860, 0.861, 0.858 | 87 to 692 |
| 200 | All of etcd is killed | 0.861 to 0.867 | 51 to 264 |
| 320 | It starts again | 0.859 to 0.867 | 102 to 256 |

No hit was wrong in 90 million. Only the 48 nodes lost a lease, once each. The median restore took 11 to 17 ms between the faults. The nodes then used 24 cores in all, and the clients with the load generator 25.

**The target of no late call is missed.** Of 2.2 million calls, 371 were late, on 18 of the 64 client machines, and the longest restore took 1,311 ms. `replay` explained 355 of them by a wait for a core.
It cannot see time that the host takes from a running thread. Outside the first 5 s of the restart, a machine had a restore of over 1,060 ms only in intervals in which it lost at least 0.9 of its 4 cores in that way.
That makes the host the likely cause of the other 16, but does not prove it.

## 1,000 nodes on one machine

Do 1,000 nodes that start at once on 32 cores all become ready, and keep their leases through a rolling restart of ten? That needs one machine that runs nothing else.

It had 32 AMD EPYC cores, and ran b8a45de5 with both changes, without link-time optimization. The commands are `measure_large_cluster.py rolling-restart`, `start` and `writes`. The rolling restart has stored blocks, but no load.

| | `rolling-restart`, 1,000 nodes, two runs | `start`, 1,000 nodes | `start`, 480 nodes |
|---|---|---|---|
| Seconds until all are ready | 20.7, 21.2 | 20.5 | 11.3 |
| Seconds of each restart | 11.2 to 14.3, 11.6 to 13.4 | | |
| Lost leases, besides those of the stopped nodes | 0, 0 | 0 | 0 |
| Hit rate of each 3 s after a third is killed | | 0.33, 0.32, 0.38, 0.64, 0.79, 0.82 | 0.42, 0.50, 0.62, 0.79, 0.81, 0.84 |

The target is met. With 1,000 nodes, the hit rate returns about 3 s later than in [an earlier run](location-results.md#a-simultaneous-start), which had 0.60 and 0.80 in the third and fourth interval.
Whether the retry delay causes that was not examined. Neither replay had a late call or a wrong hit.

| Cores with 240 nodes and 4,000 writes a second | Nodes without a maximum age | With | Client without | With |
|---|---|---|---|---|
| 1 KiB | 1.17 | 1.49 | 0.26 | 0.68 |
| 2 MiB | 3.85 | 4.34 | 4.82 | 5.37 |

In `kvfence-bench scale --nodes 480`, the last of 400 idle clients learned of each of three joins after 2.9 to 3.6 s. 0.2.0 had at most 1.1 s. Its clients had all their connections at once, and these had under a tenth.

## The question at 7c1b6325

The second run had 60% more cores than the first. Do the first run's 360 cores now carry 4,000 clients on 480 nodes, and what breaks at twice that load?
Do 48 nodes carry 120,000 lookups a second of `agents` from 800 clients, which need more than the 32 cores of one machine?

The machines were those of the first run in number and size: 80 with 2 cores for the nodes, and 50 with 4 for the clients. The store was the coordinator, on a further one. The command is the one above, with seed 7401. Each row is one run.

| All clients start | Hit rate of each 5 s | Late calls; without a core |
|---|---|---|
| For the first time | 0.09, 0.48, 0.81, 0.84, 0.85, 0.85, 0.85, 0.86, 0.86, 0.86, 0.86, 0.86 | 193; 180 |
| Again, 7 s after their exit | 0.05, 0.00, 0.01, 0.07, 0.19, 0.44, 0.61, 0.71, 0.75, 0.78 | 2,662; 2,209 |
| Again, with twice the load | 0.03, 0.00, 0.00, 0.02, 0.05, 0.15, 0.39 | 4,351; 3,987 |

No hit was wrong in 21 million, and no node lost its lease. **The overload is no longer permanent, but a restart takes over 50 s on these machines.** The coordinator used 0.06 cores.

What breaks is the clients' I/O threads, each of which has 27 clients and opens 12,800 connections. In the first 20 s of the restart, the load generator used 2.2 to 2.5 of a machine's 4 cores, the hypervisor took 0.3 to 0.6, and the tunnel most of the rest.
The nodes logged about 3,000 handshakes that a client had not finished within 5 s, and used 0.3 to 0.4 of their 2 cores themselves. Why the restart was worse than the first start was not isolated: its host caches were full.

## Twice the rate of `agents`

48 of those machines then ran one node each with 5 GiB and no disk, and the 50 others 16 clients each. **Blocks had 4 KiB, and no link was limited.**

```sh
kvfence-bench replay --workload agents --clients 800 --tenants 1000 --deadline 2s --block-bytes 4KiB --rate 120000 --duration 30s --prefill --warmup 0 --shard INDEX/50
```

| Lookups a second, seed | p50, p99 | Restores over 50 ms plus 1 ms a block | Writes that succeed | Hit rate |
|---|---|---|---|---|
| 60,000, 7403 | 7, 72 ms | 1.2% | All | 0.76 |
| 120,000, 7402 | 7, 48 ms | 0.4% | All | 0.84 |

No restore was cut, and no call was late. The hit rates are low because the nodes refused a part of the prefill as `overloaded`: 10% and 3% on the one machine that was examined. So the amplification of these runs means nothing.
