# Requests reserve their rows of the host buffer

**Problem.** With 64 waiting requests and a host buffer for 8 prompts, the tier's hit rate fell to 0.12. vLLM starts the loads of all waiting requests in one step,
allocates their rows only at its end, and counts a failed allocation as a miss.

**Decision.** The connector defers a request until the rows of all admitted requests fit. The first request is always admitted, so no timer bounds the wait.
Requests with a common prefix share its reservation, and a request without a hit never waits.

| A reservation ends | Hit rate with 32 and 64 requests |
|---|---|
| When the chunks are on the device | 0.97 and 0.98 |
| **After the request's first step** | 1.00 and 1.00, with one load of each block |

The first guess missed that this step offers the loaded rows to the tier again, which pins them before the next loads are allocated.
These figures are from vLLM's scheduler with a simulated forward pass.

## A prefix that exceeds the buffer

vLLM loads once for each admission, and only what fits the buffer. With 5 rows, a prefix of 14 chunks got 5.

| Option | Result |
|---|---|
| Copy to the device around the buffer | Not built: it is the direct connector again, for every kind of layer |
| Keep the first segment's pages pinned and load again | Not built: two waiting requests could each hold pages that the other needs |
| **Free the pages, and admit the request again** | 14 of 14, with one load of each chunk. The earlier segments are a local hit. It stops when a segment gains nothing. |

The first version passed for one request and failed twice:

- Three such requests got 0, 5 and 14 chunks. A running request's copies took the rows before the loads of the same step, which vLLM allocates last.
  Loads now allocate first, and a request waits up to `timeout` while no row is free.
- The new suffix was never stored. A request offers its whole prefix to the buffer, and ended while that was still being copied. An offer that does not fit now omits the leading chunks that the cache has.

Rows that the buffer still has split a load into runs. The client orders only adjacent slices of a chain, so the runs of a full-attention group start one after another.
That costs an engine step for each further run. Windows and Mamba states can have many short runs, and stay concurrent.
