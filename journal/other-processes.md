# Restores beside a stopped process, or one with a long timeout

## Problem

[A check](link-queue-check.md#repeated-on-bee33a3c) found restores that were cut although they fit. Its case was rebuilt with real processes: four Python clients on one host each restore 10 blocks of 1 MiB
through a router with `tbf rate 800mbit burst 256kb`, which takes 0.44 s. There were two causes, both older than the change for [a sustained overload](sustained-overload.md).

## A stopped reader held its host's window

Linux delays acknowledgements by 40 ms while a reader leaves data in its socket. That is under the 50 ms after which a connection counts as stalled. The stopped process had the oldest get, so it received every grant
of its host's window, which the other nodes' traffic had reduced to 64 KiB. That is 1.6 MB/s until its receive buffer is full, and nothing for the host's other processes.
`quickack 1` on the client's route showed it: 0 of 216 restores were cut, against 10. The earlier attempts with `TCP_QUICKACK` could not work, because a stopped process makes no call.

The link's window already had the rule that one late host takes at most an eighth of it from the others. `Path` now keeps these *lagging* bytes, and a host's window has the same rule for a connection.
**No single reader can close a window for the others.** `stopped_reader_does_not_hold_the_window_of_its_host` checks it in the scheduler's model, which now has delayed acknowledgements.

| Option | Result |
|---|---|
| Late after two target latencies, as on the link | Rejected by reasoning: the delayed acknowledgements become the base latency |
| Every connection counts at most half of the window | Rejected by reasoning: two stopped connections close it, and gets lose their [order](send-window.md#the-order-of-gets) |
| Lagging after 4 ms without an acknowledgement | The window's own queue triggers it, and its p99 rose from under 6 to 10.5 ms |
| **After 10 ms** | Under 6 ms |

## A transfer with a long timeout was invisible

A client joined [its peers](shared-link.md) only if it needed an eighth of the link. One with 60 MiB and 10 s did not, so it kept two runs in flight, while the four others divided the rest and waited for each other.

Now a transfer of over 125 ms also reads the progress file. While it has over 1 s left and needs at most an eighth of the link, it publishes nothing, and requests nothing while peers use half of the link.
**Only a client with slack yields, and only to clients without it,** so no two wait for each other. Calls with a timeout of up to 1 s never yield. This adds a rule. No removal was found that tells a process of another one's deadline.

The table has the blocks that were cut in eight simulated runs, in which new clients need 0.7 of the link beside a restore of 1.5 s of another tenant, with a timeout of 20 s.

| Variant | One client | Four shards |
|---|---|---|
| The long one publishes its progress, and does not yield | 305 | 180 |
| It publishes, and yields to peers that need over half of an equal share | 0 | 79 |
| The same, and clients exchange their estimates of the link's rate | 5 | 41 |
| **It publishes nothing, and yields** | 0 | 0 |

A published client made the shards' windows smaller, and its frontier lowered their estimate of the link. The link then idled, its own estimate fell, and it stopped yielding.

## Results

Cut restores with the seeds 401, 402 and 403, alternately. Each run has four nodes with a queue of 4 MB and eight nodes with one of 512 KB, side by side on 4 cores of a busy machine.

| Beside | Restores in a run | e0d23506 | Now |
|---|---|---|---|
| One of the four that is stopped; timeout 0.66 s | 144 | 13, 3, 6 | 3, 0, 0 |
| 60 MiB of another tenant with 10 s, started 0.1 s earlier; timeout 0.8 s | 96 | 87, 92, 83 | 5, 0, 1 |
| The same, started 0.05 s later | 96 | 79, 80, 88 | 4, 2, 4 |
| 5 MiB with 0.15 s | 96 | 0, 0, 0 | 0, 0, 0 |

The three restores beside a stopped process ended before their deadline; see the last limit. With the node's change alone, 0 of 720 were cut, on four networks.

`links --engine-link 10MiB,40MiB` with the [documented options](../docs/performance.md#the-engines-own-link) had shares of 0.82 to 1.00 before and after, in three alternating runs. One run of e0d23506 ended early, on an incomplete store.

## Limits

- The long call requests its first window before its first exchange, and requests are never taken back. Here that is about 0.2 s of the link.
- A client that has shared the link underestimates its rate at first, so one that needs about a tenth of it yields late. `restores_that_fit_their_timeout_are_complete_beside_a_process_with_little_slack` was an expected failure, until [the rule changed](bugs/yielding-by-a-rate-estimate.md).
- A call with a long timeout now takes longer beside other processes, at most until it needs an eighth of the link.
- With eight nodes, the queue of 512 KB and the seed 401, clients at times avoided one healthy node for some seconds, as `node_suspected`. e0d23506 does so too. [The node states its share of the host's link as its
  own limit](bugs/full-client-link-opens-breakers.md).
- Beside calls that never pause, a call that yields only postpones its use of the link. Four restores of 60 MiB with 8 s ended after 6.1 to 7.8 s, against 1.7 to 6.5 s on e0d23506. Of the 76 restores of four other processes,
  14 to 17 were cut, against 12 to 17 (three runs, six nodes).

## The margin of the overload test

`overload_ends_prefixes_early_and_the_cluster_recovers` runs on the virtual clock, and two runs of its seed gave equal figures. Its p99 is the 290 ms after which a client gives up on a busy node, plus a transfer.
Any change of the code draws a new sample: on e0d23506, the seeds 1 to 3 give 328, 330 and 322 ms against the limit of 333. Without peers, four seeds gave 314 to 329 ms.

## A false alarm of the checker

The changed timing made seed 185 of the schedules with restarts report a `FalseMiss`. Two of three nodes had been removed, and a restore of the store brought their records back. For half a second the third one
still served the ring without them. The checker expected hits from the removed epochs, which `AcceptedAfterRemoval` forbids. Their copies now count as lost.
