# Review of the request fields

The question: can a request that an engine accepts cause a wrong hit, crash the engine through an adapter, or turn the cache off? This is a
model's review. The model did not write the [allow-lists](request-allow-list.md). Nothing ran on a GPU.

## Method

The releases are vLLM 0.33.0 and 0.36.0, SGLang 1.0.1, LMCache 0.5.7.post1 and transformers 5.19.0.

1. List the fields of each class that reaches a scheduler. An API field can change the state only through those classes, so the API classes
   were read for the routes into them.
2. Compare each field with the adapter's list. For those that can name state, search for their readers in the scheduler, the cache and the
   model runner. Sampling options were checked only for readers outside the sampler.
3. Search for what an engine does differently once it has a connector or a storage back end.
4. Check whether a bypassing request changes *other* requests, through a shared batch or a reused page.
5. Reproduce each suspicion.

## Fields

A *safe* field is covered by the key, or acts only on scheduling or after the logits. Any other field must have its default, or the request
bypasses the cache. Two numbers are those of vLLM 0.33 and 0.36.

| Engine | Class | Safe | Default only | Notes |
|---|---|---|---|---|
| vLLM | `Request` | 27 | 23, 27 | Receives all fields of `EngineCoreRequest` (22, 23) but 5, which route it or configure its grammar |
| vLLM | `SamplingParams` | 41, 43 | 2 | `extra_args` and `kv_transfer_params` have a rule for each name |
| vLLM | `PoolingParams` | 0 | 11 | The request bypasses as a whole |
| vLLM | `LoRARequest` | 5 | 1 | |
| vLLM | `MultiModalFeatureSpec` | 5, 6 | 0, 3 | |
| vLLM | `PlaceholderRange` | 3 | 0 | |
| vLLM | `MultiModalFieldElem` | 1, 2 | 0 | One more, `field`, was unchecked: finding 4a |
| LMCache | `lmcache.*` options | 1 | All others | vLLM's rules apply too. LoRA and media bypass. |
| SGLang | Arguments of `Req` | 31 | 18 | |
| SGLang | `TokenizedGenerateReqInput` | 35 | 21 | Built from the 78 fields of `GenerateReqInput` |
| SGLang | `SamplingParams` | 32 | 1 | `custom_params` has a rule for each name |
| SGLang | `TokenizedEmbeddingReqInput` | 0 | 19 | A generative server rejects it, and the guard bypasses it |
| transformers | `tokens`, `timeout`, `keys`, `memory`, `prefill` | 5 | 0 | Only `tokens` reaches the model |

No field on a safe list changes the state of its own request without changing the key, apart from finding 4a. Each bypass reason is a field's
name or a constant, so the label values are bounded. Ordinary requests did not bypass: 12 kinds on a real vLLM 0.36 server (chat, tools,
grammars, beam search, Responses, Messages), and 4 through the code of SGLang's tokenizer manager and scheduler.

## Findings

Most have one of two causes that a list of fields cannot cover. vLLM treats every connector that loads as a decode engine, and accepts more
input for it (1, 2). A bypassing request shares batches and pages with ordinary ones (3, 4b, 8).

| | Engine | Fault | Evidence | State |
|---|---|---|---|---|
| 1 | vLLM | Crash. A connector that loads turns on `enable_mm_embeds`, which vLLM reserves for trusted callers. | Real 0.36, both connectors: one chat request with `image_embeds` of the wrong width ends the engine. Without a connector it gets HTTP 400. 0.33 sets the option too. | Fixed: the option stays off |
| 2 | vLLM 0.36 | Crash. The GPU worker still reads `mrope_position_delta` from a bypassing request, and only if a connector loads. | 2^31 raises `OverflowError` in `RopeState`, with mock buffers | Fixed: the entry is removed |
| 3 | SGLang | Wrong hit. One request with `positional_embed_overrides` makes its whole batch pass embeddings, for which `granitemoehybrid` omits `embedding_multiplier`. | The runner's and the model's code, with stub layers: an ordinary request's input differs by a factor of 12, and its key is unmarked | Fixed: the request is rejected |
| 4a | vLLM | Wrong hit, with `--enable-scale-out`. The media digest omits each element's `field`, which the caller chooses. The test for new fields omits its class. | Three fields give three encoder inputs and one digest | Fixed: the digest covers it |
| 4b | vLLM | Wrong hit, with `--enable-scale-out`. A step's media are concatenated and split by their grids, so an item of the wrong length shifts another request's. 0.36 validates only images. | vLLM's batching and Qwen3-VL's split: 2 of 4 rows came from another item | Fixed: `features` are rejected |
| 5 | SGLang | Crash. A negative token id panics in the tree's page hash, with any storage back end. | Real tree: a panic when attached, none when detached. No forward pass ran. | Fixed: the request is rejected |
| 6 | SGLang | Lost local hits. The marked key depends on the reason, which differs between a session and its fork. | Real `Req`: different keys | Fixed |
| 7 | vLLM | The direct connector accepts `max_offload_tokens` and ignores it. | Real scheduler: 256 tokens stored with a limit of 0; the tier stored none | Fixed |
| 8 | vLLM | Wrong hit. A bypassing request with NaN embeddings leaves NaN in its freed pages. An ordinary request whose chunk ends inside such a page computes NaN state and stores it. | Two real 0.36 servers: the second hit and got NaN logits, and with another salt a log probability of -9.79. With finite embeddings all results were equal. | Fixed: embeddings are refused, and pages are zeroed |

[A separate entry](caller-tensors.md) describes the fixes.

## Wrong guesses

| Suspicion | Result |
|---|---|
| Deeply nested `kv_transfer_params` crash the adapter's digest | At a depth of 600, vLLM's own pickling ends the engine, with or without a connector |
| SGLang's page key truncates token ids to 32 bits | Wide ids have their own encoding |
| An embedding override with a position outside its prompt writes into another request | SGLang skips such positions |
| Attaching to a running SGLang server backs up pages from before the guard | The adapter requires an empty local cache |

## Not covered

SGLang's server and LMCache did not run; their findings come from source and from single classes. The Rust front ends of the engines, custom
logits processors, and transformers releases after 5.19.0 were not read.
