# The link benchmark

0.1.0 was tuned on loopback, where the CPU is the limit. In the reference deployment the links are. `kvfence-bench links` has
to show that on one machine, for 48 nodes and 400 clients at up to seven times the peak, in about a minute for each system.

All figures are single runs with seed 1 and divisor 64, on a virtual machine with 32 cores (AMD EPYC) that ran nothing else.
They validate the benchmark; [performance-0.2.0.md](performance-0.2.0.md) has the results with several seeds.

## Baseline

Commit 98cbebf. Loads are multiples of the peak, and the roofline without host caches is 2.6 to 2.7.

| Workload | System | Highest load | Busiest link | CPU | p99 at 1x, ms | At 1.5x | Warm-up |
|---|---|---|---|---|---|---|---|
| `tellwick` | memcached | 1.99 | 0.99 | 0.29 | 40 | 50 | 10 s |
| | kvfence 0.1.0 | 1.39 | 0.96 | 0.26 | 55 | 236, with 97% of the writes | 10 s |
| | memcached with LRU caches | 5.3 passes; no search | 0.98 | 0.47 | 22 | | 120 s |
| | kvfence with host caches | 5.96 | 0.99 | 0.78 | 25 | 32 | 120 s |
| `shared-12` | memcached | 0.95 | 0.93 | 0.11 | 389 | | 10 s |
| | kvfence 0.1.0 | 0.38 | 0.86 | 0.08 | 1,004, hit rate 0.23 | | 10 s |

Host caches served 54% (LRU) and 64% (kvfence) of the hits. With shared blocks, memcached's limit depends on how many of them
hash to one node, so it needs several seeds. An idle restore of 80 blocks took 14.8 ms with kvfence; its bytes need 14.0 ms.

At full block size (2 nodes, 4 hosts with 4 GiB of cache, 80 prompts), p99 at the peak was 209 ms for memcached and 80 ms for
kvfence. That is about 50 requests, so it shows only that the testbed works at that size.

## Tuning memcached

The client of `compare` has a thread for each connection, which would be 38,400 threads here. `memcached-async` uses an event loop,
multi-gets, service in order of arrival and separate connections for stores. Further tuning changes nothing measurable, because
the queue is on the hottest node's link, which no client controls:

| Client | p99 at 1x, ms | At 1.9x |
|---|---|---|
| One connection for gets, no window (the default) | 35 | 92 |
| 16 multi-gets in flight, oldest call and lowest position first | 33 | 94 |
| Two connections for gets | 35 | 93 |

`-L` gives 1 MiB to each slab class at start. That is nothing at full size, but an eighth of a divided node, and all of a test's
node. The benchmark adds that memory.

## The machine's cost

A divided block costs as many wakeups and timers as a full one, and in a virtual machine these dominate the profile, not copies.

| Testbed | CPU use of memcached at 1.4x |
|---|---|
| Packets of 32 KiB, default TCP windows, 2 server and 4 generator threads | 0.33 (from 0.24 at 1x and 0.35 at 1.5x); 0.68 in a run that the host disturbed |
| Packets of 64 KiB, no slow start, one thread of each kind (chosen) | 0.20 |
| The same, with each client pinned to a core | 0.20, and kvfence did worse in overload |

The three changes of the second row were not measured apart. They lowered the CPU use with LRU caches from 0.81 at 5.5x to 0.47
at 5.3x. kvfence needs 0.8 of the machine at 6x, so on 32 cores a load above about 6.5x is limited by the machine unless host
caches serve more of it. `--nodes 24` halves the work.

## What failed

- **Prefill and warm-up from all clients at once.** 0.1.0 refused four fifths of the prefill as overload. The new client, on a
  saturated machine, then cached 25% of its hits where it later cached 61%, and a step that exhausted the CPUs spoiled the
  following ones for more than 30 s. The parent now runs the warm-up in order with one request in flight for each core, and after
  an overload it waits until no call fails.
- **A fixed "full hit rate".** Unique tails fill the nodes within a minute and evict cold prompts, so no cache keeps 0.867. Each step
  is compared with a model of LRU on the same requests. A fixed tolerance of 0.02 then failed a step of 330 requests on an idle
  link, so the tolerance includes the sampling error. Since that tolerance could hide shed load, truncated restores count apart.

Not built: ending a hopeless step early. The search starts from the use of the busiest link, and seldom takes such a step.

The public trace lasts 19 s at the peak rate. At that speed a turn can arrive before its predecessor is stored, so eight staggered
copies run at an eighth of the speed each. The price is a lower hit rate for all systems, because the copies share the nodes' memory.
