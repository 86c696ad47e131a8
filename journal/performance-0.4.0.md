# Figures of 0.4.0

All runs were on virtual machines with 32 AMD EPYC cores, with the commands of [Performance](../docs/performance.md). Those on links are **scaled down**.
No hit was wrong, and no call of kvfence was late. No run was repeated or discarded.

## 0.3.0 and 0.4.0

78f19f5 and 4f5b1c8e ran alternately, each with its own `kvfence-bench` and its own runs of memcached. Cells list the seeds 40401 to 40403.

| `tellwick` on links | 78f19f5 | 4f5b1c8e |
|---|---|---|
| memcached's highest load | 2.02, 2.02, 1.63 | 2.03, 2.02, 1.64 |
| Highest load, limited by the CPUs | 5.49, 5.48, 5.64 | **5.25**, 6.11, 5.71 |
| Over memcached's | 2.71, 2.72, 3.45 | **2.58**, 3.03, 3.49 |
| p99 at load 1, ms | 28, 30, 29 | 27, 29, 28 |
| memcached's | 30, 31, 31 | 29, 34, 29 |
| Host cache off: highest load | 1.49, 1.16, 1.10 | 2.51, 2.42, 2.54 |
| Over memcached's | 0.74, 0.57, 0.67 | 1.24, 1.20, 1.55 |
| p99 at load 1, ms | 60, 79, 225 | 41, 41, 45 |
| Seconds that the virtual CPUs waited for the host, loopback included | 22, 74, 6 | 93, 27, 8 |

| Loopback | 78f19f5 | 4f5b1c8e |
|---|---|---|
| Restores, GB/s | 52.3, 56.0, 53.8 | 51.2, 55.1, 52.6 |
| memcached's | 37.2, 37.7, 37.8 | 37.3, 37.7, 37.3 |
| Stores, GB/s | 35.1, 36.7, 36.2 | **31.3**, 37.4, 37.1 |
| memcached's | 36.7, 38.4, 38.9 | 36.8, 36.9, 34.9 |

With host caches, the releases are equal within the noise. Without them, the highest load is 1.7 to 2.3 times as high. Restores on loopback are 2% slower in all three pairs.
[The targets](results-with-replicas.md#targets) apply to the worst seed: 3.3 times memcached's load is missed, and so is 1.3 times its p99 without host caches (1.41, 1.21, 1.55).

`docs/images/load.svg` has these steps of 4f5b1c8e, as load:p99 in ms. matplotlib drew it, because they come from several commands. A step above 250 ms fails.

| Seed | memcached | kvfence | Host cache off |
|---|---|---|---|
| 40401 | 1:29 2.03:95 2.13:528 2.24:1004 | 1:27 4.59:63 5.02:93 5.25:74 5.49:594 | 1:41 1.72:54 1.96:82 2.17:69 2.39:94 2.51:116 2.63:623 |
| 40402 | 1:34 1.83:93 2.02:241 2.12:1004 2.22:1004 | 1:29 4.75:68 5.28:82 5.82:127 6.11:160 6.42:553 | 1:41 1.64:59 1.80:58 1.99:60 2.19:68 2.42:87 2.54:367 2.67:350 |
| 40403 | 1:29 1.64:47 1.72:326 1.80:469 | 1:28 4.33:58 4.93:73 5.44:92 5.71:99 6.00:473 | 1:45 1.45:50 1.72:52 1.89:55 2.09:61 2.30:70 2.54:210 2.66:569 2.80:358 |

## The first command

6953775 has no `links`. Its `compare` ran alternately with that of c03780d7, on another machine, with the seeds 40301 to 40303.

| GB/s | 6953775 | memcached | c03780d7 | memcached |
|---|---|---|---|---|
| Restores | 16.2, 16.8, 17.1 | 34.6, 35.1, 35.0 | 47.7, 46.1, 51.0 | 33.6, 35.1, 35.8 |
| Stores | 15.7, 16.3, 16.6 | 33.3, 33.8, 34.0 | 31.1, 33.6, 36.3 | 33.1, 30.8, 33.8 |

## Other workloads

These ran on e0d23506 and c03780d7, shortly before the final commit, and nearly all with one seed.

| Workload | Commit, seed | Highest load: kvfence, memcached | Ratio | Earlier ratio |
|---|---|---|---|---|
| `engine-cache` | e0d23506, 40101 ‡ | 4.19, 2.26 | 1.85 | 1.35 (fdd6f10) |
| | 40102 | 6.51, 4.89 | 1.33 | |
| | 40103 | 6.20, 4.19 | 1.48 | |
| `zipf-0.6` | 40104 ‡ | 2.41, 2.25 | **1.07** | 1.4 (0.2.0) |
| `system-prompts` | 40105 | 6.60, 1.93 | 3.42 | 4.3 (0.2.0) |
| `trace` | 40106 | 2.66, 1.74 | 1.52 | 1.5 (fdd6f10) |
| `conversations` | 40107 | 2.15, 2.44 | **0.88** | 0.93 to 0.97 (b590122b) |
| `sticky-conversations` | 40108 | 7.66, 2.46; `memcached-lru` 10.41 | 3.12; **0.74** | 2.9 to 3.5 (b590122b) |
| `shared-12` | c03780d7, 40109 | 6.00, 1.62 | 3.70 | 7.0 (0.2.0) |
| `tellwick`, round trip of 2 ms | 40110 | 4.26, 2.13 | 2.00 | 2.0 (fdd6f10) |
| `flash-crowd` | 40111 | 3.06, 1.45 | 2.11 | 2.4 to 3.9 (b590122b) |

‡ In these two runs together, the virtual CPUs waited for the host for 1,835 s of 9,600.

Several ratios are below the earlier ones, which had other seeds and machines. memcached's load depends on the seed: it was 1.10 in the earlier run of `shared-12`.
But kvfence's own load is lower too on `zipf-0.6` (3.29 before), `shared-12` (7.68) and `conversations` (2.3). [Alternate runs](#conversations-and-zipf-06-in-both-releases) confirm a slowdown since 0.3.0 on `conversations`, and show none on `zipf-0.6`.
`shared-12` was not run alternately, so a slowdown is not excluded there.

## Conversations and Zipf 0.6 in both releases

78f19f5 and 520502ac, which has the programs of 4f5b1c8e, ran alternately on one machine, each with its own `kvfence-bench` and its own runs of memcached.
The warm-up was 30 s on `conversations` and 120 s on `zipf-0.6`. Cells list the seeds 40501 to 40503. These runs replace the two single runs above in the manual.

| | 78f19f5 | 520502ac |
|---|---|---|
| `conversations`: highest load | 2.45, 2.36, 2.43 | **2.34, 2.11, 2.32** |
| memcached's | 2.47, 2.51, 2.54 | 2.46, 2.39, 2.31 |
| Over memcached's | 0.99, 0.94, 0.95 | 0.95, **0.88**, 1.00 |
| CPU use in the second step, at loads within 2% of each other | 0.57, 0.53, 0.51 | **0.69, 0.62, 0.62** |
| `zipf-0.6`: highest load | 3.21, 2.95, 2.88 | 3.35, 3.29, 2.98 |
| memcached's | 2.29, 2.36, 2.38 | 2.30, 2.36, 2.26 |
| Over memcached's | 1.40, 1.25, 1.21 | 1.46, 1.39, 1.32 |
| CPU use in the second step, at loads within 6% of each other | 0.59, 0.52, 0.57 | **0.67, 0.67, 0.72** |
| Seconds that the virtual CPUs waited for the host | 14, 24, 7 | 7, 13, 8 |

- **`conversations` holds 4 to 11% less than in 0.3.0**, in all three pairs. That is only one or two steps of the search, and memcached's own result differs by up to 9% within a pair.
  But in the second step, memcached's CPU use does not rise, whereas **kvfence's is 17 to 22% higher**, and its p99 is 9 to 28% higher. The cause was not isolated, and no code was changed.
- **`zipf-0.6` holds 3 to 12% more**, although it takes 14 to 29% more CPU time. The ratio of 1.07 above, from a busy host, did not recur.
- With the CPUs over 90% busy, `zipf-0.6` fell to a hit rate of 0.76 to 0.80 and over 1% of its writes failed, at loads of 3.29 to 3.69. The one step of 0.3.0 above 3.4 kept 0.84 and its writes.

The steps are load:p99 in ms, by rising load. Bold steps failed, and † marks `MACHINE-LIMITED`.

| Workload, system | Seed | 78f19f5 | 520502ac |
|---|---|---|---|
| `conversations`, kvfence | 40501 | 1:48 2.23:188 2.45:247 **2.58:274 2.71:291** | 1:53 2.22:240 2.34:176 **2.45:289** |
| | 40502 | 1:51 2.04:110 2.25:177 2.36:188 **2.48:264** | 1:52 2.01:120 2.11:162 **2.22:256** |
| | 40503 | 1:47 2.10:130 2.31:170 2.43:245 **2.55:281** | 1:46 2.10:158 2.32:197 **2.44:291† 2.56:377†** |
| memcached | 40501 | 1:60 2.35:119 2.47:144 **2.59:446** | 1:29 2.35:114 2.46:144 **2.59:440** |
| | 40502 | 1:32 2.39:129 2.51:250 **2.63:827** | 1:31 2.39:133 **2.51:256 2.64:860** |
| | 40503 | 1:35 2.30:101 2.54:247 **2.67:737 2.80:1004** | 1:36 2.31:101 **2.43:348 2.55:268** |
| `zipf-0.6`, kvfence | 40501 | 1:40 2.91:170 3.21:246 **3.37:262 3.54:283†** | 1:34 2.76:86 3.04:107 3.35:183† **3.52:258† 3.69:770†** |
| | 40502 | 1:42 2.55:105 2.81:162 2.95:148 **3.10:254** | 1:41 2.58:86 2.84:92 3.13:162 3.29:230 **3.45:532†** |
| | 40503 | 1:42 2.74:118 2.88:177 **3.02:253** | 1:36 2.70:91 2.98:101 **3.13:256 3.29:569†** |
| memcached | 40501 | 1:28 2.29:160 **2.41:432 2.53:1004** | 1:28 2.30:174 **2.42:465 2.54:1004** |
| | 40502 | 1:34 2.36:182 **2.47:614 2.60:999** | 1:30 2.36:184 **2.47:492 2.60:1004** |
| | 40503 | 1:29 2.26:89 2.38:246 **2.50:557** | 1:30 2.26:87 **2.38:251 2.49:541** |

## Operations and faults

Twelve nodes, divisor 128. Ten runs shared the machine, each on 3 cores of its own. The seeds 40201 and 40202 ran on 6485d1b4, and 40203 and 40204 on c03780d7.
The cells have the recomputation in GPU seconds, over the 280 s from the fault. Without a fault, p99 was 28 to 29 ms.

| `--fault` | 40201 | 40202 | 40203 | 40204 | p99 meanwhile, ms |
|---|---|---|---|---|---|
| `leave` | 10 | 12 | | | 44, 46 |
| `join=1` | -9 | -10 | | | 52, 41 |
| `rolling-restart` | 26 | 39 | 38 | | 41, 40, 39 |
| `kill` | 192 | 203 | | 219 | 30, 29, 28 |
| `pause` for 20 s | 192 | 200 | 204 | | 242, 240, 241 |
| `cut` for 20 s | 189 | 191 | | | 240, 241 |
| `loss=5` | 200 | 212 | | | 32, 29 |
| `limit=1.25` | **1,860** | **1,559** | 203 | 226 | 27 to 30 after 30 s; 248 to 778 in the first 10 s |
| `delay=100ms` | **1,716** | **1,605** | 198 | 210 | 27 to 30 after 30 s; 203 to 1,004 in the first 10 s |
| `pauses=150ms/5s` | | | 0 | | 103 |

The bold runs found [a regression](bugs/substitute-evicts-used-copies.md), which c03780d7 no longer has. [The earlier figures](results-fdd6f10.md#faults-and-planned-changes) had 24 nodes, so they are not comparable.

## Single calls, TLS and adapters

`micro` and the cost of TLS ran on c03780d7, and `measure_host_cache` on 4f5b1c8e. The earlier figures had 8 cores with AVX-512.

`measure_adapters.py node-loss` ran on a busy machine, with the nodes of b1ae7c94. Its first run with 128 blocks stopped before the kill, because a store or a restore was incomplete.
It does not record which, or why. A second run completed.

Not measured again: the engine's own link, the C library, and the rate while a host cache fills. Their figures are from commits between 0.3.0 and 0.4.0.
Dropped from the manual: the client's CPU time behind a rate limit, and the join of three nodes at once.
