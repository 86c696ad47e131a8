# The cost of filling the host cache

## Large blocks

A filling cache left restores 0.90 to 0.93 of their rate on 32 cores. A profile of the cache's thread on 8 cores showed these parts.

| Part | Share | Change |
|---|---|---|
| `MADV_COLLAPSE` draining the page lists of all cores, once for each 2 MiB | 20% | One collapse for each step of 16 MiB (75509306) |
| The rest of the allocation | 40% | Rounds wait for a whole step |
| Writing | 28% | One reservation for each block instead of each piece. The I/O thread's copy bypasses the CPU's caches (f3f60666). |

These changes were timed only together. A thread at idle priority was rejected again, because it would hold the file's lock without a core and delay erasure.

**Replacements.** In a full cache, equally popular blocks replaced each other, because a newcomer's count is newer and noisy. It must now exceed the victim's by a margin (e8754c9c).
Each cell has the model's hit rate and the replacements in 300 s, for 8,192 slots and one seed.

| Margin, of the newcomer's count | Zipf 1, load 1 | Zipf 1, load 6 | Zipf 0.6, load 6 | Shifting, load 6 |
|---|---|---|---|---|
| None | 0.674, 2,548 | 0.671, 3,370 | 0.278, 6,730 | 0.594, 17,349 |
| 1/8 | 0.674, 1,532 | 0.671, 330 | 0.279, 1,120 | 0.594, 13,048 |
| **1/4** | 0.673, 1,105 | 0.670, 55 | 0.280, 53 | 0.590, 11,059 |
| 1/3 | 0.672, 880 | 0.670, 127 | 0.280, 217 | 0.588, 10,526 |

**Result.** `kvfence-bench compare --system kvfence --measure read --host-cache SIZE`, over the mean of a run without a cache before and after it. Three seeds, on AMD EPYC cores.

| | Cache of a quarter of the working set | Cache of twice the working set, filling |
|---|---|---|
| Before, 32 idle cores | 0.93, 0.93, 0.93 | 0.93, 0.90, 0.91 |
| After, alternating with it, but before [the window's fix](host-cache-stores.md#hit-rates) | 0.97, 0.89, 0.90 | 0.96, 0.94, 0.96 |
| With that fix, on 16 cores of a busy machine and half the sizes | 1.04, 0.91, 1.06 | 1.19, 1.34, 1.27 |

In the last row, two runs without a cache differ by up to 30%. On the 32 cores, a hit saves little over loopback, and the thread's one core is 3% of the machine.

## Small blocks

Milliseconds of CPU time in each second of `links --nodes 6 --workload sticky-conversations --loads 4`, with blocks of 32 KiB, in two alternating runs. Nodes, clients and the generator took about 1,450 together.

| Part | Before | After | Change (01dea139) |
|---|---|---|---|
| Finding a victim, claiming and linking | 80, 92 | 64, 54 | Victims rank without their checksums, and a link starts at a cell of its own |
| Sweeps | 75, 75 | 70, 64 | One lock for 64 slots |
| Rounds of allocation | 30, 21 | 13, 11 | A full cache does not read the memory limits |
| Recording hits | 25, 24 | 15, 12 | A protected copy's popularity is not rewritten |
| The whole thread | 333, 342 | 280, 245 | |
| Finding and reading the hits | 181, 188 | 163, 142 | The namespace's hash is remembered |

A cached small block takes three system calls (bucket, record, data) and about 13 µs, of which the two small reads take 3. One call would need an index in each process, whose memory
[must not follow the cache's size](client-memory.md#memory-that-followed-the-host-caches-size), or consecutive slots for a chain, whose blocks arrive interleaved from several nodes. It would save about 3% of the CPU time, and was not built.

## The flash crowd

A FIFO model of the node that has the new prompt, with 100 hosts and the criterion of `links`. Cells are the highest load, and the fetches for each host at load 2.

| Host cache | One run on the node | Two runs |
|---|---|---|
| No withdrawn gets | 1.5, 2.5 | 0.75, 4.7 |
| Without the margin | 2.3, 1.17 | 0.95, 1.12 |
| **Today** | 2.15, 1.22 | 0.9, 1.15 |
| Admission at the first use | 2.9, 1.03 | 1.05, 1.04 |
| One fetch for each host, the limit | 2.9, 1.0 | 1.1, 1.0 |

So a host cache can gain at most a third, and placement decides the rest. Admission at the first use would copy every missed block. A node could report a young block's rate instead of its count, which was not built.
