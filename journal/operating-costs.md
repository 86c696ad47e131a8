# The cost of quotas, scrapes and TLS

`scripts/measure_costs.py` offers more reads than the machine can serve and reports the bytes in usable prefixes. Calls
run to their deadline, so the rates are below those of `kvfence-bench compare`; only the ratios are of use.

| Method for quotas with a scrape every second | Throughput relative to plain |
|---|---|
| Two long-lived clusters, the one with a 1000 MiB quota always second | 0.78, 0.83, 0.71 |
| A new cluster for each run, a 1 GiB quota, alternating order | 0.97, 1.04, 0.90 |

In the first method the client's CPU time per GB rose as well, which a node's quota should not cause, and the plain
cluster drifted from 35 to 30 GB/s. That points to the order or to the placement of the arenas' memory, but the two
methods also differ in the quota, and the cause was not isolated. The second method cannot resolve 2%. The node's CPU
time per GB was 0.226 to 0.252 s with the quota and 0.227 to 0.239 s without.

The machine has no instruction counters. The third method runs six nodes at the same time under the same open-loop
`tellwick` mix, three of them with a quota and a scrape every second, and compares their CPU time per GB. The prompts exceed
the memory, so every store evicts. Noise from the host then reaches both groups alike. Twelve rounds, each with new nodes:

| Block size | Node CPU per GB relative to plain | Two standard errors |
|---|---|---|
| 2 MiB | 1.005 | 0.991 to 1.019 |
| 64 KiB | 1.059 | 1.054 to 1.063 |

The limit of 2% holds at the design's block size and not at 64 KiB. A tenant with a quota has an eviction policy of its own
beside the node's, so each read and write updates two. In a profile, the policy's `record_use` went from 1.2% to 3.2% of the
node's samples, and its insertions from 1.9% to 3.3%. The hit rates were equal. Nothing was changed.

The first TLS run timed idle calls on the cluster that the replay had filled. A 1 GiB chain, stored and looked up at
once, kept only 33 of its 512 blocks, presumably because eviction preferred the replay's often-read blocks. The script
now starts a new cluster for the idle calls.
