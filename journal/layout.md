# Which tools to keep

## Problem

A third of the source was tooling among the product's crates, and several tools seemed to have the same job. All of it
is in `tools/` now. The rule for each tool: delete it if another one produces the same figures.

## Deleted

| Tool | Replacement |
|---|---|
| `plot_timeline.py` | `links --timeline-plot`. A timeline of `replay --json` has no plotter any more. |
| `measure_node_failure.py` | `links --fault` |
| The simulation's own request handling | The node's `NodeSession` ([node-session.md](node-session.md)) |

## Kept

The reasons come from the source and from the earlier measurements that are linked. No merged tool was built to compare with.

| Kind | Tool | What no other tool of its kind gives |
|---|---|---|
| Simulation | `kvfence-simulation` | Latency and invariants under faults, from the production state machines on simulated links |
| | `kvfence-bench simulate` and `size` | Hit rates of other eviction policies, and the cluster size for a user's trace. They model block ids without links, and both commands are published. |
| | The models in `kvfence-simulation/tests` | Exhaustive checks of small abstract protocols. The seeded simulation only samples schedules. |
| Testbed | `kvfence-local` | Plain local processes. It is part of the product (`kvfence up`), and `faults`, `compare`, `micro` and `scale` start their nodes with it. |
| | `faults/testbed.rs` | A proxy on each connection, which parses frames, and holds, corrupts or cuts the stream. It needs no root. |
| | `links/` | A network namespace and a rate-limited link for each machine, so that the link is the bottleneck. It needs root. |
| | `compare/` | Loopback without a rate limit, so that the CPU is the bottleneck, and the peers Redis, Valkey and Mooncake |
| | `measurements/measure_link.py` | Single calls beside raw TCP streams on a link with a round trip ([long-links.md](long-links.md)). `links` has no raw TCP baseline. |
| Load generator | `kvfence-replay` | Open-loop arrivals and latency histograms, for every back end. `replay`, `compare` and `links` all use it. |
| | `faults/load.rs` | A history of every call for the checker, with cancellations and sentinel-filled buffers. It measures no speed. |
| memcached client | `peers/sharded.rs` | 68 GB/s on loopback, where the reference C client reached 40 ([load-generator.md](load-generator.md)). It is also the only client for Redis and Valkey, so dropping its memcached dialect would save only a few match arms. |
| | `peers/async_memcached.rs` | 400 clients of 48 servers, for which the other would need 38,400 threads ([link-benchmark.md](link-benchmark.md)) |
| Plotter | `links/plot.rs` | The plots of `links` |
| | `measurements/plot_load.py` | The plot of `compare`, whose results have other systems and axes. A port would replace 61 lines of Python with Rust. |
