# What vLLM's connectors tell routers and the hit rate

## KV events

**Problem.** The tier announced a chunk only when it stored it, and never withdrew one. A router's index credited 16 of 16 pages to the writer and 0 to a reader, and kept them after their eviction.

| Option | Result |
|---|---|
| No `STORAGE` events | Never wrong, since every engine can load every block. But a router could not tell a cached prompt from a new one. |
| Withdraw after a fixed time | Wrong in both directions: retention ranges from minutes to days |
| Nodes report evictions | Each node would need a list of the engines for each block |
| Poll with ordinary lookups | A lookup is a use, so no announced block would ever be evicted |
| **Poll with rechecks, which are no use** | Writer 16, reader 16, and 0 after the eviction |

vLLM keeps the tokens of each announced chunk, so an engine announces at most 4,096. Only a simulated index has read these events, not llm-d itself.

## The prefix hit rate

**Problem.** One engine that got one prompt 20 times loaded no block, and the hit rate was 95%. Each request looks up its whole prompt, and nodes counted those hits.

| Option | Result |
|---|---|
| Look up only the blocks behind the local hit | Nodes would evict the most popular system prompt, and nothing would replace a lost node's blocks |
| Tell the lookup the length of the local hit | Unknown at arrival: of 20 equal prompts that arrive together, only the first loads |
| **An unreported lookup, and a report of the misses at the first step** | Restores already report their own blocks, so the sums are exact, and the rule and the protocol are unchanged |

## The Rust and gRPC front ends

They accept a caller's preprocessed tensors, which the engine cannot tell from the processor's. An item of the wrong length shifts the other items of its batch.
By vLLM 0.36's `gather_mm_embeddings`, embeddings reach only the placeholder positions of requests with media, and each page is zeroed before its next use.
So the engine starts, its media requests bypass the cache, and its text requests use it. The [independent check](model-check.md) found an exception, the M-RoPE positions, and ran the Rust front end.
