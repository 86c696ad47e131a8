# The load generator and the peers' clients

## Problem

A comparison is worth something only if the generator costs little, adds no latency, cannot be fooled
by old buffer contents, and drives each peer at its best. The runs below were short (0.5 to 1 s per
figure) and scaled down to a 4 GiB working set, on a 32-core virtual machine over loopback with CUBIC.
Single runs varied by 15% or more.

## Buffers

Requests have 0 to 512 blocks, so a pool of contiguous buffers would either fragment or reserve 1 GiB
for each request. The pool holds one-block buffers and requests use the scattered calls. Hits are
released before the store begins.

With Zipf traffic a block often lands in a buffer that held it before, where a client that wrote
nothing would pass. Buffers are erased on release: wholly under full verification, and only at the
words that the next use will sample otherwise. With sampling, generation, comparison and scheduling
together cost 0.012 to 0.032 CPU-s/GB, against 0.8 for the servers and clients under test at the time.

## Dispatch delay

One restore keeps all cores busy, so the thread that starts the next request waited for a time slice.
The dispatching and polling threads now ask for a 100 microsecond slice, which needs no privilege. At
30 GB/s on memcached, p99 of the delay fell from 2.2 to 1.2 ms in one pair of runs; the median stayed
at 0.2 ms. It was still 3.4 ms with kvfence near its limit. The report shows the delay, and it remains
part of the latency. Real-time priority was not tried, because users could not reproduce it without root.

## memcached's client

The reference was a closed-loop C client that gives each of 32 clients one pipelined connection to each
of four servers. Ours has one queue for each server and 8 connections for each server in total, each
with a thread and one block in flight. We expected it to match the C client at best.

| Client | `tcp_wmem` limit | Idle 80 blocks, p50 ms | Read, GB/s | Write, GB/s | Read CPU-s/GB, server + client |
|---|---|---|---|---|---|
| C | 4 MiB | 7.3 | 39.6 | | 0.44 + 0.31 |
| C | 512 KiB | 5.2 | 39.5 | 22.0 | 0.42 + 0.34 |
| Ours | 4 MiB | 6.4 | 25.9 | 26.3 | 0.57 + 0.64 |
| **Ours** | **512 KiB** | 4.7 | 68.0 | 68.6 | 0.23 + 0.22 |
| Ours, 16 connections for each server | 512 KiB | 5.8 | 59.7 | 65.7 | 0.24 + 0.28 |
| Ours, two blocks pipelined | 512 KiB | 6.1 | 76.6 | 58.9 | 0.21 + 0.20 |
| Ours, through a 256 KiB scratch buffer and `memcpy` | 512 KiB | 4.8 | 70.8 | 70.7 | 0.22 + 0.21 |

That guess was wrong. The limit on the send buffer did nothing for the C client's throughput, and more
than doubled ours. The likely reason is that 32 connections of 512 KiB fit the CPU caches and 128 do
not. The bold row is the default, although it makes the peer about as fast as the raw-TCP roofline
(66 GB/s with checksums, in another run). Pipelining gained on reads what it lost on writes and idle
latency. Non-temporal stores were not tried for the peers.

## Mooncake

A separate Python load generator would have had its own scheduler and slow NumPy generation. Instead,
Python processes map the Rust generator's buffer pool (a `memfd`) and receive keys and offsets over a
pipe. That gave 33.5 GB/s for reads and 11.4 ms for an idle restore; a standalone Python client had
measured 27 to 28 GB/s and 9 to 10 ms earlier, without the send buffer limit.

## Steps of the load curve

With plain Poisson arrivals, a step meant as 7.5 GB/s came out at 10.4 GB/s, and bisection steps came
out in the wrong order. Arrivals are now stretched so that each step holds its exact number of lookups.
A short overload can also stay under 250 ms, so the highest load divides by the time until the last
restore returned, not by the step's length.

Redis and Valkey first showed prefix hit rates of 0.59 and 0.88 on prompts that fitted their memory.
Their LRU clock counts seconds and they sample five keys, so they could not tell the prompts from the
blocks that had filled the servers just before. They now get a pause, 64 samples and warm-up rounds.
