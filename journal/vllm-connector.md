# The vLLM connector

## Problem

The cache verifies that a hit has the bytes its writer committed. It cannot verify that the writer read finished
pages, or that two engines mean the same thing by one key. Both are the connector's job, and a mistake in either
gives wrong answers under valid checksums. All source references are to vLLM 0.33.0.

## Keys

| Option | Finding |
|---|---|
| vLLM's block hash alone | It omits the model and its configuration, so another `rope_theta` would hit. |
| Keys from tokens | Would repeat vLLM's handling of salts, and miss any input that a later release adds to its hash. |
| **vLLM's hash, bound to an identity** | Chosen. |

The worker derives the identity and sends it to the scheduler in vLLM's handshake, because only the worker knows
its device and kernel: on CPUs the instruction set decides how keys are packed in a page. Details found in the source:

- `max_model_len` looks irrelevant, but it selects LongRoPE's factors. The identity therefore takes all of
  `ModelConfig.compute_hash()` instead of chosen fields, at the price of some needless misses.
- `model_config.revision` compares equal to `"main"`; the commit is in its `resolved` attribute. A local directory
  accepts any `revision`, even 40 hex digits, and ignores it. Only `resolved` counts.
- `reload_weights` does not tell the connector, and `reset_prefix_cache` does so only on request. The connector
  detects every reset and turns itself off unless `constant_weights` is set. A reload with no reset stays undetected.

## When to store

| Option | Finding |
|---|---|
| In `wait_for_save` of the step that computes the block | Rejected from the source. The model runner calls that hook in a `finally` clause, so it also runs after a forward pass that raised. After a failed synchronous load it would also store state computed from a bad block. |
| At the end of the request | The blocks stay unavailable during all of decoding. |
| **In the step after the block's step returned its output** | Chosen. It costs one step of delay. |

`num_computed_tokens` is not proof that pages are complete. It includes tokens of steps in flight, of a load that has
only started, and of a local hit on pages that another request is computing in the same step. The planner subtracts
the tokens in flight, and stores nothing until the request has completed one step itself.

All loads are asynchronous, so no forward pass reads an unverified page. A step that reports a failed load still
starts no store. It postpones them, because dropping them would leave holes in unrelated prompts.

To keep pages alive, `request_finished` could delay their release, but that does not cover preemption. The planner
takes its own reference in the block pool instead, bounded by `max_background_bytes`.

## Transfers

`measure_vllm.py transfers`: 3 nodes on loopback, 32 cores (AMD EPYC), random page order, median and range of 21
interleaved runs, in GB/s. The page shapes are those of the named models; the bytes are random.

| Shape, segment size | Operation | Plain client | Direct | Staged |
|---|---|---|---|---|
| SmolLM2-135M, 96 KiB | restore | 17.5 (9.3 to 26.1) | 14.6 (9.4 to 22.1) | 8.2 (5.7 to 11.7) |
| | store | 13.7 (5.7 to 22.0) | 11.4 (6.1 to 19.0) | 7.9 (4.0 to 9.7) |
| Llama-3-8B, 64 KiB | restore | 13.3 (10.4 to 18.5) | 13.2 (9.1 to 17.7) | 4.3 (3.2 to 5.5) |
| | store | 11.3 (9.6 to 13.3) | 10.3 (8.4 to 12.3) | 5.8 (4.8 to 8.6) |
| Llama-3-70B on 8 ranks, 8 KiB | restore | 17.7 (9.1 to 23.8) | 13.6 (10.9 to 18.0) | 7.4 (5.8 to 10.1) |
| | store | 12.8 (7.8 to 21.8) | 10.8 (6.0 to 19.8) | 7.2 (5.0 to 9.5) |

The target was 80% of the plain client.

- **Direct** reaches 83 to 99% in five cases and 77% for restores into 8 KiB segments. Selecting those 30,720
  segments takes 0.5 ms of the 4.3 ms difference; the rest was not attributed. The ranges are wide: an earlier series
  of 7 runs gave 86% for that case and 62% for its store.
- **Staged misses the target**, at 33 to 57%. The first guess was the extra copy, but it takes only 2 to 6 ms of a
  chunk's 10 to 24 ms. The rest is the client call. Four slots keep at most 128 MiB in flight, and in the measured
  client concurrent restores of a few blocks shared the one connection reserved for small reads, whatever their bytes.
  For the 8B shape, 8 slots raised restores from 4.1 to 5.8 GB/s and left stores unchanged; one PyTorch thread
  instead of four changed nothing. Four slots remain, because each one is pinned memory on every rank.
- The first version of the measurement showed the direct path up to 47% *faster* than the plain client. The plain
  client always ran right after the staged path. A shuffled order and a pause of 50 ms removed the difference.

## Time to first token

`measure_vllm.py first-token --repeats 3`: SmolLM2-135M, 8,000 tokens, engine and 3 nodes on 4 cores of a machine
under other load.

| Case | Median | Range |
|---|---|---|
| Miss | 8.07 s | 7.95 to 8.37 s |
| kvfence hit, 31 blocks | 0.37 s | 0.28 to 0.47 s |
| Local prefix hit | 0.26 s | 0.21 to 0.31 s |
