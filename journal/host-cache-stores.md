# Keeping a host's own stores

## Problem

With session affinity, each turn fetched the blocks that the same engine had stored in the turn before. Host caches served 0.70 of `sticky-conversations`, and memcached with an LRU cache 0.78.
Keeping every store is wrong: the tails of `tellwick` are never read, and each kept block costs two copies and a slot.

## Design

The I/O thread copies a block to a private buffer in the pass that hashes it, so the copy has exactly the bytes of the checksum, and the caller's memory is not needed later.
The reply to a commit describes the block only if this attempt's bytes became it. After the final check, the copy gets that commit id and epoch, and is then like any other.

| When is a store kept? | Outcome |
|---|---|
| Always | In the model below, LRU then falls from 0.499 to 0.468 on Zipf 1 |
| When kept stores get hits | Not built. It must keep some stores to learn, and a full cache that refuses them never learns. |
| **When the process has restored a quarter of its recent stores** | A sample of 1,024 key hashes over half the capacity. It counts hits and misses alike, so it does not depend on its own decision. |

Random routing gives about 6 later turns over the number of clients, and affinity over 0.9. A process does not see the restores of other processes on its host, so a host that only stores in one process and only restores in another keeps nothing.

## Hit rates

The model of [the policy](host-cache-policy.md#method), with the means of three seeds. An infinite cache is the limit: a tenth of the turns go to another host, which has none of their blocks.

| Sticky conversations | Without stores | **With them** | Infinite cache |
|---|---|---|---|
| Load 1 | 0.765 | 0.878 | 0.882 |
| Load 8 | 0.771 | 0.873 | 0.888 |

Two versions were wrong, and the model showed neither, because it has one process and starts each workload with time to adapt.

- A kept store counted as one use (13f54ea8). On links, host caches then served 0.66, no more than before. The likely cause is that finished conversations outrank such a block until the window has opened. Opening it while stores return gave 0.91 (71ece6bf).
- That opened it for good in a process that preloads prompts and then only reads them, as `compare` does. Now stores must be a quarter of the recent newcomers (d6a6d491).

Shares of the hits from host caches, before and after, in one run each of `links --nodes 6 --prompts 2000 --node-memory 96GiB --warmup 200s --loads 2`: `tellwick` 0.57 and 0.58, `shifting-popularity` 0.38 and 0.37, `conversations` 0.02 and 0.02.
`replay --workload agents --scale 0.01 --speed 20` on one host gave 0.31 to 0.42 before and 0.31 to 0.44 after. Repeats of one seed differ by 0.05, which exceeds what its stores, a few percent of the lookups, can gain.

## On links

`links --nodes 12 --workload sticky-conversations --step-duration 3s`, scaled down by 64, on 12 AMD EPYC cores of a busy machine. Seeds 31 to 33; memcached ran separately.

| System | Highest load | Hits from host caches | Limit |
|---|---|---|---|
| memcached | 2.18, 2.29, 2.40 | | Links |
| `memcached-lru` | 9.98, 10.30, 10.82 | 0.78 | Links |
| kvfence | 12.62, 13.15, 13.54 | 0.89 | The cores; links were at most 83% busy |

The start was 6.65 against 11.34, on 8 cores and with another seed. `memcached-lru` caches only what it reads. If it also cached every write it would have our hit rate here, and less on `tellwick`.
kvfence takes about a core for each unit of load on 12 nodes, so 32 cores cannot show these ratios on 48 nodes.

## Cost of a store

A store of 8 blocks of 2 MiB on loopback and 4 cores took 3.2 to 3.4 ms, and 4.4 to 4.9 ms when it was kept. I had expected the copy to be the cause. But hashing with the copy took as long as hashing
alone, and the cache's thread took a core from the rest of the store. It now gets the blocks when the call ends, or when half of the buffers are in use.
On a busier machine, the medians were then 4.0, 4.6 and 5.7 ms without a cache, and 4.0, 4.5 and 5.5 ms with kept stores. The 90th percentiles were 4.8, 6.5 and 8.6 against 5.7, 6.9 and 21.
