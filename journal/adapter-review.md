# Review of the engine adapters

The question: which ways to a wrong hit remain under default or accepted settings? Each adapter was read against its engine's
source (vLLM 0.33.0 and 0.36.0, SGLang 1.0.1, LMCache 0.5.7.post1, transformers 5.19.0), independently of its writing. Nothing
ran on a GPU. Each fix has a test, except the one that the second table marks.

## Reproduced

"Simulated" means the engine's real scheduler or cache classes with generated state.

| Adapter | Fault | Evidence | Fix |
|---|---|---|---|
| vLLM | Dynamic RoPE was accepted because vLLM's own layers compute its table once. But 0.36 runs Llama, Qwen2 and Phi-3 with the code of transformers, which rescales by the largest position in the batch. | Real engine, default `model_impl`: a prompt of 270 tokens hit 2 blocks of one of 1,000 tokens, and its first 4 tokens were 29, 103, 96, 44 instead of 44, 5, 66, 96 | Refused if `max_model_len` exceeds `max_position_embeddings` |
| vLLM | A request with `load_inplace` loaded the old adapter's state, and its forward pass then read the new files | Simulated, both connectors | It bypasses the cache |
| LMCache | vLLM calls `wait_for_save` from a `finally` block, so a forward pass that raised stored unwritten pages | vLLM's context manager and a real server; a second engine read them | No store during an exception |
| LMCache | A worker runs the queued steps after a failed one, and they stored state derived from unwritten pages | Simulated, real server | The scheduler numbers the forward passes; a worker stores only while it has completed all of them |
| LMCache | After a missed heartbeat LMCache releases the pages of unanswered transfers. A paused server then stored other requests' state under the old keys, and loaded into other requests' pages. | Real server under SIGSTOP, with the transfer mode that is the default on a GPU; both directions | Pages stay pinned until the server answers |
| LMCache | A serializer changes the bytes but not the key | Real `StorageManager`: E4M3 chunks read as E5M2, 4 hits, relative error 0.40 | Refused |
| SGLang | `extra_key` could name a LoRA adapter's pages | Real `Req`: equal keys | A key that ends like an id is escaped |
| SGLang | Environment variables (simulated expert routing, the pipeline split) and the loader's file pattern were not in the identity | Simulated: servers that differed in them hit | Both are in the identity |
| transformers | Module attributes such as `scaling`, the sharing of modules, patched `forward` methods and global hooks were neither in the identity nor detected | Real models: another `scaling` hit, and a global hook went unnoticed. The other two follow from the source. | In the identity, or refused |
| Files | A new entry in a directory hid its earlier rename | Real file system: the digest was of the new files | Refused if a directory and its parent both changed |

## Found in the source only

The tests of these show that the configuration was accepted or had an equal identity, not that its state was wrong.

| Adapter | Gap | Fix |
|---|---|---|
| vLLM 0.33 | LongRoPE depends on the batch with the Transformers backend | Refused |
| vLLM | Experts span the data-parallel ranks, whose hosts can have different files | The identity covers all of them. Tested with a mock collective. |
| vLLM | Plugins can patch a model | Their versions are in the identity |
| vLLM | With `VLLM_USE_MODELSCOPE`, the digest could be of an unrelated copy in the Hub cache | Refused |
| SGLang | At launch each rank hashed only its own host's files | Gathered from all ranks. Tested with a mock collective. |
| SGLang | A prefill server could switch to the refused decode role | Refused |
| SGLang | Plugins can write weights without an update method. The RPC interface allows only two methods that save a model. | Refused |
| LMCache | `LMCACHE_MP_TRANSFER_MODE` was not in the digest, although the equivalent setting was | Added, without a test |

## Alternatives

- **Only LMCache's engine-driven mode.** Its synchronous form, which the CPU uses, was safe under a pause. Its asynchronous form for
  GPUs gathers the pages after an RPC, so by its source it has the same fault.
- **Waiting for LMCache's server** would stall the engine. Pins cost only the pages in flight, which are lost if the server dies.
- **Refusing every directory that changed with its parent** would refuse models below `/tmp`, and below a container's home
  directory, at random. Those two cases keep the old rule.
- **A probe forward pass in the transformers identity** would detect every patch. It was not built: where results depend on the
  thread count or on atomic additions, equal models would miss.

## Checked and found sound

- **vLLM's scheduler.** A further random workload aborted requests in every state, with chunks of 32 to 128 tokens, host buffers from
  200 KiB, windows, Mamba, n-gram drafts, overlapping steps and two pipeline stages: 10 configurations, 25 seeds each, no wrong read.
- **vLLM, by reading.** The tier's store candidates for finished and aborted requests; deferred loads; `MultiConnector`; salts, prompt
  embeddings and media in the block hash; the fields of `VllmConfig` and the variables outside the identity; the worker's update
  methods; the time in `instance_id`, which precedes the load; the file patterns of the default loader.
- **The slot ring and its binding, by reading.** Only verified leading hits are delivered, in order. A cancelled stream's batches are
  never stored. A slot is reused only after its call has ended, and the buffer outlives the calls.
- **SGLang, by reading.** Every update route passes a counted function. Embedding overrides never enter the tree, and bidirectional
  prefixes have their own namespace. A reloaded adapter gets a random id. The HND layout is in the model name, and pools with
  separate scales are refused.
- **LMCache.** After the fixes, a real vLLM 0.33 engine on the CPU restored 512 tokens through a real server and gave identical
  log-probabilities. That was one run, and is not among the tests.

## Remaining limits

- A file system that is mounted over the model's path during the start. Linux gives a mount no timestamp, and no code of
  kvfence runs before the load.
- A renamed directory with a new entry, in the two cases above.
- A write that bypasses PyTorch's counters and misses the sample, and a patch of a function other than `forward`.
- vLLM may evict an adapter between a load and the request's first step. If its files were also replaced, that request reads the
  old adapter's state. Nothing is stored.
- The evidence for `MODEL_TYPES` is the code of transformers, not that of vLLM or SGLang.
