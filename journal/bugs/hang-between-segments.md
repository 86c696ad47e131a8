# The engine hangs between two segments of a load

Found by an independent tester (a model). With priority scheduling and `--max-num-inflight-kv-loads 1`, none of three requests was answered.

**Cause.** Between two segments a request has no pages, but vLLM still treated it as one whose load had ended. It counted toward the limit, behind a request that waited for that limit.
It could also head the queue of requests with pages, where its failed allocation stops those that could free some. That second hang was only read from the code: 173 random runs of the old code did not show it.
An earlier fix had removed only the request's reservation.

**Fix.** A request that ends a load without pages gives up its reservation and its place in the limit, and returns to the ordinary queue.

**Test.** `test_request_between_segments_is_no_load_in_flight` in `test_vllm_queue.py`. The seeded `test_segmented_loads_end_under_the_limits_of_the_scheduler` looks for others; its 12 seeds also pass without the fix.

**Cost.** One more scheduler step for each segment.
