# Link trials cost a very slow node its epoch

[A bound on the link's queue](../link-queue.md) has replaced these changes, whose code is in ed770e7e.

**Found** by repeating the check of block location on the final code. Its scenario `slow_links` limits three nodes to 100 to 400 kB/s behind a deep queue, during a join and a drain.
A slow node lost its epoch, and so its blocks, in 4 of 6 runs. 67673e6 lost none in 6.

**Cause.** Every client and peer tests a link that has stated a limit, with at least one ping of 4 MiB. That is 42 s of such a link, so it never became idle. The queue grew to 2 s, and each
heartbeat's transaction timed out after 1 s. The earlier trials had the size of one run, and only one restore in 256 sent one.

| Change | Runs with a lost epoch |
|---|---|
| None | 4 of 6 |
| A ping's payload ends after 400 ms | 5 of 8. The pings of a dozen testers still followed each other. |
| Also, rounds of trials are as far apart as a whole ping takes at the limit, up to 10 s | 1 of 8. But breakers closed on a lossy link, so `lossy_node_with_and_without_host_caches` failed. |
| Both only below a limit of 0.5 MB/s | 4 of 8, probably because the shaper's bursts raise the stated limit |
| **Both only where a ping takes over 1 s at the limit** | 1 of 8 |

Smaller pings were not built: a traffic shaper's burst makes them look fast, so they cannot show a repair.

**Cost.** A repaired link that had under 4 MB/s waits up to 10 s longer for its next trial. In five of the last eight runs they still avoided the node 5 s after the repair, which that check counts as a failure.

**What remains.** The least send window of 64 KiB is a queue of 0.65 s at 100 kB/s, so one round beside a move can still exceed the timeout. Heartbeats need priority over payload, or a window
that follows the limit. These constants treat a symptom, and should go with that change.
