# Compatibility with 0.2.0

## Problem

Programs that follow the docs of a434820 (0.2.0) must keep working, and its files and records must open whole. A model that wrote none of the code
checked that against the programs of a434820. The new programs were those of 46b43f9 to a430385.

## Results

| Subject | Method | Result |
|---|---|---|
| The README's Python and Rust examples | Run twice against `kvfence up` | 0 of 4 blocks, then 4 of 4 |
| 317 flags of the three commands | Compared `--help`: name, default, variable and values | None is gone or changed |
| Names and paths in the old docs | Searched the new tree | Two metrics, `false-advice` and five scripts are gone or moved. The changelog has each. |
| Configuration file, secret and token | The same files for both releases, in the upgrades below | Work |
| etcd records | Read from etcd under four nodes of a434820, and added to `membership/tests/upgrade.rs` | Decode, and encode to the same bytes. Only 0.1.0 had such a test, and it lacks purge counts and address reports. |
| The chart | Rendered without the value that the old chart lacks | **Fault**, see below |
| One host cache directory | A Python client of each release, with a limit of 48 MiB and a purge | No wrong hit, and 140,202 and 141,592 cached hits. The files stayed within the limit. The new client took over the space within 5 s of the old one's exit. |
| A drain beside 0.2.0 clients and a 0.2.0 node | 30 s of `replay` | They accept the weight 0. No wrong hit and no late call. |

`helm upgrade --reuse-values`, the form in the manual, keeps the defaults of the previous chart. That has no `drainTimeoutSeconds`, so the new template
gave the nodes `--drain-timeout=0s` without a warning, and every later restart would have lost its blocks. The template now has the default itself.
An upgrade step was the alternative, but nothing tells a user who misses it.

## The upgrade under load

Twelve nodes ran on three AMD EPYC virtual machines with 4 cores, and etcd on a fourth with 8. Each node had room for 8,192 blocks. The load was
`replay --workload tellwick --scale 0.25 --clients 32 --block-bytes 4KiB --prefill --compute-time-per-block 12ms`, from a build of a434820 with that last flag
added. Each node was stopped as soon as the previous one was ready. Then clients of 46b43f9 replaced all old ones at once, in the same host cache directory.
A second cluster stayed on 0.2.0 and got the same requests. Its clients ran on the nodes' machines, and the others on the fourth, so latencies are not comparable.

| Step | Recomputation in GPU seconds, seeds 1 to 3 | Lowest hit rate over 30 s, from 0.86 | Wrong hits, late calls |
|---|---|---|---|
| Nodes, in 80 to 83 s | 3,348, 3,116, 3,188 | 0.41, 0.44, 0.46 | 0 |
| Clients | 135, 137, 136 | 0.82, 0.83, 0.82 | 0 |

Computing each of the 40,000 blocks of the prompts once takes 480 s, so the lost blocks explain a seventh of the first row. A 0.2.0 node refuses
requests for the 5 to 6 s in which it waits out its lease, and 0.2.0 clients have no failover. That is the likely rest. A new node has nothing to fetch from
old ones and is ready within a second, so one node was out for almost all of the time. Pauses between the nodes should spread that cost; that was not measured.
The second row is the changed placement. Engines with an adapter also get new identities, which by calculation costs the 480 s.

A first attempt with 100 clients and blocks of 8 KiB overloaded the machine of the clients and etcd, and nodes lost their leases. It was discarded.

## The upgrade's histories

`scripts/check_upgrade.py` used each release's checker for its own clients. The checker of 0.2.0 knows no moves, so it rejects a hit on a block that one new
node took from another. The new checker now reads both histories, with the nodes' logs. In one run it compared 770,591 hits across 4 purges.
Loads of 0.2.0 record no checksums, so three groups of hits on their puts could not be traced. The script accepts only that kind of violation, and none on the new clients' own puts.

## Files as people save them

Each sample was saved again in the ways that editors, Windows and other programs produce.

| Sample | Variants | Same result | Refused | Other result |
|---|---|---|---|---|
| Node configuration | 26 | 18 | 6 | 2 |
| Trace | 34 | 12 | 15 | 7 |
| Trace in Mooncake's format | 21 | 9 | 12 | 0 |
| Secret | 23 | 20 | 3 | 0 |
| Token | 10 | 9 | 1 | 0 |

Every other result came from a changed node or tenant name, such as another case or Unicode form. Names are compared exactly by design, so nothing was changed.
