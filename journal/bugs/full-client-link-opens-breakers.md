# A full client link opens the breakers of healthy nodes

Found by a developer (a model) in measurements. Several processes kept their host's link full, and no other host read. Their restores then ended at times as `node_suspected`, for some seconds and whatever their timeout.
**Fixed for one or two hosts.**

## Cause

Gets are late behind the host's link, so each node [states its share of that link as its limit](../link-statements.md). On a link of 100 MB/s, the limits of eight nodes were 11 to 101 MB/s.
A trial should refute such a limit, but its zeros pass the same full link. No statement says whether a rate was measured to one host only.

The clients printed their state at each of 41 openings. All were verdicts on a link, and none came from late pings.

- 40 came after the confirmation time of 3 s. In 37 of them, most references were no longer twice as fast, because the hysteresis of an open breaker applies from the first verdict on.
- One came after 100 ms, because the limit was under a quarter of the references' rates.

## Options that were not taken

Neither removes the cause, and both delay the detection of a node that is slow. So neither is in the product.

| | Unchanged | Hysteresis only after the confirmation (3f1b878c) | The opening needs a current majority |
|---|---|---|---|
| Healthy nodes: openings in 40 simulated runs | 18 | 0 | 2 |
| Healthy nodes: openings in 12 runs of real processes | 41, in 8 runs | 3, in 2 runs | Not run |
| Restores that these ended | 28 | 10, all after one confirmation of 100 ms | Not run |
| A slow node, client links of 8 Gbit/s: p99 in ms | 59, 50, 164 | 180, 185, 240 | 142, 105, 251 |
| The same: recomputation in GPU s | 90, 89, 59 | 77, 69, 23 | 78, 81, 42 |
| A slow node, client links of 10 Gbit/s: p99 in ms | 41, 40, 50 | 41, 42, 78 | 41, 41, 60 |

The real runs are those of [the other processes](../other-processes.md#results) with eight nodes, and 190 to 240 restores each. Both variants ran side by side on 4 busy cores.
The slow node is simulated and scaled down, with the seeds 1 to 3:
`kvfence-simulation measure quarter-rate --nodes 16 --node-gigabits 3.125 --client-gigabits 8 --block-bytes 256KiB --seconds 15 --settling-seconds 5 --compute-time-per-block 12ms`.
With client links of 12.5 Gbit/s, the first option changed no figure. That was measured first, and suggested wrongly that it costs nothing.

## Fix

Only payload from another node shows that the client's link is faster than the limit. So just before a breaker would open, the client asks another node for a *sample* of zeros, and opens it only if they arrive at twice the limit.

All clients ask the same node, which sends zeros to the first two hosts and an empty reply to the others. Their trials have all failed to raise the limit, so it is no single host's.
That needs no new message: a sample is a ping for less than 4 MiB, and a node of 0.4.0 answers as if many hosts had asked. The fix thus needs new clients and new nodes.

| Version | Result |
|---|---|
| A sample at each verdict | Both tests passed, but the zeros cut the prefixes on a full link to 0.81 of what it carried, under the limit of 0.85 |
| A sample only at the end of the confirmation | One opening in the first 26 seeds. The link had room for a moment, and the slow node refused the trial that would have raised its limit. |
| **The slow node gets the same request** | No opening in 224 seeds |

The runs with real processes were not repeated.

**Cost.** For each confirmation, two nodes send up to two hosts' clients what the limit carries in 0.2 s. A node now sends zeros without a limit too, for at most 0.7 s in every 1.5 s. If several clients of a host share a link that is
not much faster than the slow node's, their samples can fail each other, and their breakers open at a later check. With 17 hosts, a slow node [costs the same as before](../stall-timeout.md#results).

## Tests

`full_link_of_the_only_reader_opens_no_breaker` and `slow_link_of_the_only_client_opens_no_breaker`.
If the links of three or more hosts are all slow, the third gets no sample: `slow_links_of_all_three_client_hosts_open_no_breaker` is an expected failure.
