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
These figures are from vLLM's scheduler with a simulated forward pass. A prompt that is longer than the buffer still loads only its leading chunks.
