# Sharing a fetch between one client's restores

Two concurrent restores of a block by one client could share one transfer. This is a calculation; it was not built.

In the `tellwick` workload a client makes 30,000 / 92 / 400 = 0.81 requests a second. Two requests have the same
prompt with probability 2.5% (the sum of the squared Zipf shares of 2,000 prompts). A restore of duration `d` can
therefore share at most 0.81 x `d` x 2.5% of the bytes.

| Case | Bytes saved |
|---|---|
| `d` = 56 ms (80 blocks at 25 Gbit/s) | 0.1% |
| `d` = 1 s (the deadline) | 2% |
| `d` = 56 ms, and all prompts share 32 of their 80 blocks | 2% |

Sharing would tie two calls' deadlines, cancellations and memory together, and still needs a copy for each. It does not
pay. A client that restores one prompt for many requests at once should restore it once itself.

A flash crowd is different: there a waiting get is [replaced by the host cache](one-round-trip.md#the-flash-crowd).

Uploads are shared, because the node grants a key to one writer. With `kvfence-bench micro --sweep concurrent`, 64
clients that stored one new 80-block prompt at once uploaded each block 1.00 times.
