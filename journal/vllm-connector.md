# The vLLM connector

> **Partly replaced:** [vllm-routes.md](vllm-routes.md) replaces its staging (last in 9688fa4), and [request-allow-list.md](request-allow-list.md) its handling of streaming input, decode requests and untested releases (last in a434820).

## Problem

The cache verifies that a hit has the bytes its writer committed. It cannot verify that the writer read finished
pages, or that two engines mean the same thing by one key. Both are the connector's job, and a mistake in either
gives wrong answers under valid checksums. Source references are to vLLM 0.33.0. [vllm-routes.md](vllm-routes.md) has the
tier of 0.36.0 and the ring that replaced the staging described below.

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
  detects every reset and turns itself off unless `constant_weights` is set.

## The digest of the weights

New weights in the same directory, under the same `model_version`, gave 16 wrong pages in 16 hits. They now miss.

| Option | Finding |
|---|---|
| Hash the loaded parameters | The first plan. It is unsound here: on the CPU vLLM repacks linear weights for oneDNN and empties the parameter, so a merged LoRA would keep its digest. With expert parallelism, replicas would also stop sharing. |
| Hash the tensors as the loader yields them | The connector is created after the load. An earlier hook needs a vLLM plugin, which would run for everyone who installs the package. |
| **Hash the files, and require that their ctime precedes the configuration** | Chosen. `instance_id` is the time at which vLLM created the configuration. Loaders that read elsewhere, and models with `secondary_weights`, are refused. |

A rank's state depends on all ranks, so each rank's identity covers the files and devices of its whole group.

vLLM 0.36 removed `ModelConfig.compute_hash()`. The identity now takes every field of the sections that can affect the
state, except a list of reviewed ones, so a forgotten field costs hits and not correctness.

## Pages that were never computed

With priority scheduling and `long_prefill_token_threshold`, a second engine loaded 64 wrong pages in 1,024 hits. vLLM indexes
a chunk's pages when it allocates them, can preempt the request in the same step, and leaves the entries. The assumption under
"When to store", that a local hit is complete after one step, was therefore false.

| Option | Finding |
|---|---|
| Refuse that combination | Not built. It names one trigger, not the mechanism. |
| Never store after a local hit on an unconfirmed page | Not built. It needs a record for each page, and leaves the engine's own answers wrong. |
| **Evict the pages of every allocation that its step does not schedule** | Chosen: 0 wrong pages, and all 1,024 hits remain. The test's control shows the fault on both releases without it. |

A first version of the control, at half the sizes, did not reproduce the fault: other requests took the few cancelled pages
before the victim resumed. Only 1 pool size in 15 showed it. The random workloads are therefore no substitute for the directed test.

The same kind has three more instances, because a local hit passes one request's pages to another:

- **Another connector's load.** A decode engine would store what a prefill engine with other weights sent. Skipping only
  that request is not enough, so the engine stops storing.
- **Media identifiers.** A content digest in kvfence's keys alone would store image A's local hit under image B's digest. A table from
  identifier to digest grows without bound, so the connector renames the item instead. The `content:` prefix of 0.36's
  identifiers proves nothing: with processor options it hashes the caller's UUID.
- **LoRA names.** Workers select an adapter by id and reread its files after an eviction, while hashes use its name and path. The
  digest is therefore of what a worker loaded, and any disagreement turns caching off for that name.

## Weight reloads

At first a reload with no reset went undetected. The engine then loaded state of the old weights and, worse, stored
state of the new weights under the old identity, where every other engine would hit it.

| Option | Finding |
|---|---|
| Make `reload_weights` raise | Not built. It breaks an engine feature for the sake of a cache, and misses callers that bypass it. |
| Compare the parameters' version counters in each step | Not built. vLLM reloads with `param.data.copy_`, which does not increment them. |
| Hash the weights in each step | Not built. It reads all weights once more, as a decoding step does. |
| **Wrap the worker's `reload_weights` and the model class's `load_weights`** | Chosen. The first covers the kernel format, the second worker extensions. |

The worker enforces it, because the scheduler learns of a reload only with the next step's report and may have
planned transfers by then. Stores that had started before the reload continue: their pinned pages are from the old
weights. Code that writes parameters directly is detected by a reset or by a sample. The sample waits for the device, and
with generated tokens nearly every step has a store, so it is taken only where a user's code can reach the model.

With a real vLLM 0.36, a worker extension's `load_weights` went undetected, and the engine loaded 8 blocks of the old weights. That release binds
the method to the model instance during the load, which bypasses the hook on the class, and the sample does not see the CPU's repacked weights.
The guard now also wraps the method on each module of the model and the drafter.

A reset was first detected by the replacement of vLLM's prefix index. vLLM 0.36 clears the index in place, and the test with the
real scheduler gave a wrong hit. The guard now wraps the pool's method.

The transformers helper had the same fault. There the version counters work, because `load_state_dict` and
optimizers write through the parameter itself.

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

`test_roles_limit_direction` sometimes failed, and seemed to read before the store had ended. In fact no store had started: a
producer does not wait for its lookup, and a request that ended first was never stored. Since f1534c1 the last store does not need the
lookup. The test then passed 30 runs of 30, and 29 of 30 with the fix removed; `test_request_that_ends_before_its_lookup_is_stored` forces the race.

## Transfers

`measure_vllm.py transfers`: 3 nodes on loopback, 32 cores (AMD EPYC), random page order, median and range of 21
interleaved runs, in GB/s. The page shapes are those of the named models; the bytes are random.

| Shape, segment size | Operation | Plain client | Direct | Staged |
|---|---|---|---|---|
| SmolLM2-135M, 96 KiB | restore | 24.8 (12.7 to 34.5) | 20.2 (12.9 to 28.1) | 10.1 (6.4 to 15.0) |
| | store | 13.2 (5.9 to 28.2) | 11.8 (7.2 to 21.6) | 8.5 (5.1 to 11.8) |
| Llama-3-8B, 64 KiB | restore | 21.1 (10.3 to 31.7) | 20.9 (9.4 to 27.5) | 6.7 (4.6 to 11.6) |
| | store | 11.9 (4.7 to 16.8) | 11.6 (7.8 to 17.1) | 6.5 (3.7 to 9.7) |
| Llama-3-70B on 8 ranks, 8 KiB | restore | 24.8 (17.2 to 43.0) | 21.6 (16.0 to 31.0) | 10.6 (8.3 to 13.7) |
| | store | 14.2 (7.8 to 24.9) | 12.6 (3.9 to 19.9) | 8.7 (2.8 to 11.7) |

The target was 80% of the plain client. The figures below that are not in the table come from an earlier, slower client.

- **Direct** reaches 81 to 99%, but the ranges are wide. With 8 KiB segments, one earlier series gave 77% for restores
  and another 62% for stores. Selecting those 30,720 segments takes 0.5 ms.
- **Staged misses the target**, at 32 to 64%. The first guess was the extra copy, but it took only 2 to 6 ms of a
  chunk's 10 to 24 ms. The rest is the client call, and four slots keep at most 128 MiB in flight. A second suspect,
  not confirmed: the client classed a restore of a few blocks as small whatever its bytes, and small reads share one
  connection when the others are busy. For the 8B shape, 8 slots raised restores from 4.1 to 5.8 GB/s and left stores
  unchanged; one PyTorch thread instead of four changed nothing. Four slots remain, because each one is pinned
  memory on every rank.
- The first version of the measurement showed the direct path up to 47% *faster* than the plain client. The plain
  client always ran right after the staged path. A shuffled order and a pause of 50 ms removed the difference.

### What limits the staged path

A throwaway script varied `StagedPages` on the same three shapes: 3 nodes on loopback, 32 cores, 4 PyTorch threads,
shuffled order, median of 9 runs, restore / store in GB/s. Single runs ranged from under half to almost three times the median,
so only large differences mean anything. The rows without a copy move no page; they bound what a free copy could give.

| Variant | SmolLM2-135M | Llama-3-8B | Llama-3-70B |
|---|---|---|---|
| Plain client | 17.5 / 15.7 | 16.7 / 9.2 | 13.0 / 11.4 |
| **4 slots of 32 MiB (kept)** | 8.7 / 6.7 | 6.6 / 5.7 | 8.5 / 4.9 |
| 8 slots of 32 MiB | 8.4 / 6.4 | 6.3 / 3.4 | 6.4 / 2.7 |
| 16 slots of 8 MiB, or of one block | 6.6 / 5.3 | 7.1 / 5.0 | 4.6 / 4.0 |
| NumPy copy | 10.3 / 7.3 | 5.9 / 3.8 | 8.3 / 5.6 |
| NumPy copy, slots allocated by NumPy (huge pages) | 10.5 / 6.1 | 5.9 / 5.9 | 8.2 / 4.7 |
| The same with 8 slots | 11.1 / 8.2 | 9.3 / 7.3 | 10.5 / 4.7 |
| No copy | 8.3 / 8.8 | 10.0 / 6.0 | 10.8 / 9.4 |
| No copy, 8 slots | 13.5 / 8.0 | 10.3 / 7.2 | 14.8 / 10.6 |
| No copy, huge pages | 20.8 / 11.6 | 9.2 / 7.3 | 16.4 / 7.4 |

There are two causes. Without any copy the path reaches only 47 to 83% of the plain client, because it splits one call
into several of at most 32 MiB and keeps four in flight. The copy then takes up to half of the rest. More or smaller
slots, the earlier guess, gain nothing with the PyTorch copy. The best complete variant reaches 41 to 81%, and its copy and
allocation exist only for CPU tensors, which take the direct path anyway. On a GPU the copy is a DMA transfer, so the slot
count should be tuned there. Nothing was changed.

## Time to first token

`measure_vllm.py first-token --repeats 3`: SmolLM2-135M, 8,000 tokens, engine and 3 nodes on 4 cores of a machine
under other load.

| Case | Median | Range |
|---|---|---|
| Miss | 8.07 s | 7.95 to 8.37 s |
| kvfence hit, 31 blocks | 0.37 s | 0.28 to 0.47 s |
| Local prefix hit | 0.26 s | 0.21 to 0.31 s |
