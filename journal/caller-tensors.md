# Tensors from a caller

[The review of request fields](request-field-review.md) found requests that harm others although they bypass the cache. This entry lists what
vLLM changes once it has a connector, and the options for each fault. Nothing ran on a GPU.

## What depends on a connector in vLLM

The list comes from searching 0.33.0 and 0.36.0 for `kv_transfer_config`, `kv_role`, `is_kv_consumer` and `is_kv_producer`.

| Place | Effect | Handling |
|---|---|---|
| `VllmConfig._resolve_mm_embedding_inputs` | Accepts media embeddings, also without their tensors | Undone |
| `online_renderer` (0.36) | `prompt_token_ids` replace the messages | Undone |
| `get_transferred_mrope_position_delta` (0.36) | A caller shifts the positions | The entry is removed, unless another connector loads |
| `/inference/v1/generate` (0.36) | Accepts `features` that have only sizes | Needs the first row's setting; `features` are rejected too |
| `Scheduler.add_request` | Raises on `kv_transfer_params` that are no object | They are removed |
| `GenerateBaseServing`, and a paused engine | A rejected request with `kv_transfer_params` still reaches the scheduler, which aborts it | It passes the same guard |
| Scheduler and cache manager | Deferred frees, partial tails, the failure policy, the hash granularity | Needed |
| Attention back ends, KV layout, extensible and hybrid caches, CUDA graphs, models' specialized decoders | Select kernels and memory | No request controls them |
| Metrics, engine ids, reserved CPU cores, checks of other options | None on requests | None |

## Options

| Fault | Option | Result |
|---|---|---|
| The decode role | Report `is_kv_consumer` as false | No: the scheduler needs it to defer frees during loads |
| | Reset the settings in the connector's constructor | No: the API server, which validates requests, creates no connector |
| | Reset them when vLLM looks up the connector's class | Chosen. The operator's value is already overwritten, so it comes from `EngineArgs`. A marker in the configuration carries the hook to other processes. |
| NaN in a freed page | Reject embeddings that are not finite | No: finite values can overflow in a layer |
| | Scan each block before its store | No: a row of the tier mixes number formats and padding |
| | Refuse both embedding options | Chosen. It also covers embeddings of the wrong shape. |
| | Turn on vLLM's zeroing of new pages | Chosen for models with media, whose samples are a caller's numbers too. Its cost was not measured. |
| Preprocessed `features` | Encode each request's items separately | No: it slows ordinary requests, and leaves crashes from wrong shapes |
| | Refuse `--enable-scale-out` | No: it also serves token ids and media files |
| | Reject the request | Chosen. The gRPC and Rust front ends are outside the hook, so they were refused for models with media. Now only their media requests bypass the cache: see [vLLM's routers and front ends](vllm-routers.md). |
| SGLang's overrides | Refuse `granitemoehybrid` | No: it leaves NaN in pages, and other models that behave like it |
| | Reject the request | Chosen. SGLang runs an aborted request with one token, so the adapter also removes its embeddings. |
| A second cache in `MultiConnector` | Isolate the request when that cache loads | No: it needs a new salt, after the other cache has looked up the old hashes |
| | Accept only prefill/decode connectors | Chosen. The check at each load stays, for releases that an operator verifies. |

## Evidence

Two real vLLM 0.36 servers ran a random Qwen3-VL on the CPU. The first got NaN embeddings and then a text prompt, which the second loaded.

| Build | The second server's log probability |
|---|---|
| Embeddings accepted, no zeroing | NaN |
| Embeddings accepted, zeroing | -9.790, as without a hit |
| Final: embeddings rejected, zeroing | -9.790 |

A wrong guess: `mm_processor_kwargs` such as a `rescale_factor` of NaN would give NaN state. vLLM 0.36 rejects these options by default, and
with `--trust-request-mm-kwargs` this model's outputs stayed finite. Audio with NaN samples was not tried.

## Faults in the fixes

A second model's review checked the fixes against the engines' source. It repeated the last row above with the same result, and found two faults.

| Fault | Evidence | Change |
|---|---|---|
| vLLM 0.36's standalone CPU runner zeroes a reused page before `handle_preemptions`, so the tier's pending store copied zeros. By reading, Mamba models had this before. | Two real servers with a pool of 6 pages: 5 of 6 hits had other log probabilities, and none with the change | The tier calls that hook first. Refusing the runner would have ended the tier's tests on real engines. |
| A request that the SGLang adapter rejects kept `token_indices_to_pool`, which indexes past its prompt of one token | The real `Req`, and the source of the logits processor | It keeps only the safe fields and its session |

The GPU runner of 0.36 has the right order. One GPU runner of 0.33 does not, but the tier needs 0.36, and the other connectors pin the pages of a store.

A third model reviewed these two changes, and the removal of `mrope_position_delta` from streaming updates, against the source of vLLM 0.36 and SGLang. It found no fault.

| Question | Answer |
|---|---|
| Is a second `handle_preemptions` in one step harmless? | Yes. The first removes the flushed jobs, and NIXL, Mooncake and MoRIIO have no such hook. |
| Does another runner of 0.36 zero first? | No. The other CPU runner and the XPU runner inherit the GPU runner's order. |
| Can zeroing overwrite a running load? | No. The scheduler leaves out the pages of an asynchronous load, and zeroes them if it fails. |
| Does SGLang put a dropped field back into a rejected request? | It copies only log-probability and expert positions, which it checks against the prompt of one token. Media and diffusion models are refused. |
| Can a streaming update's options raise in the worker? | No. It ignores `kv_transfer_params` that are no object. |
| Do the tests fail without the changes? | Yes: 6 of the 15 selected tests, at least one for each change. No real engine ran. |

## Not covered

Pages are not zeroed for text-only models or in SGLang, where only a model that overflows by itself produces NaN. A quantization with one
activation scale for a whole batch lets any request affect the precision of the others.
