# Why each ignored setting cannot change the state

Three [wrong hits](bugs/identity-omits-settings.md) came from settings that the identity ignored. This review read the ignore lists against
vLLM 0.36.0 and SGLang 1.0.2, by searching the model, attention and worker code for the names. Nothing ran on a GPU.

The rule: a setting that selects a kernel, a number format or the partition of a sum is in the identity. One that only changes which
tokens share a pass is not, because two passes of one engine differ in the same way. The tables call that *batching*.

## Added

| Adapter | Added | Why |
|---|---|---|
| All | Variables of cuBLAS, cuDNN, ROCm's libraries, FlashAttention, FlashInfer, Triton and Inductor; NCCL's algorithm, protocol and channels; those that vLLM's models read without a prefix | They select kernels. Locations, logs and networks stay out. |
| All | PyTorch's default dtype, flushed denormals and preferred BLAS | Process-wide modes |
| vLLM, LMCache, SGLang | PyTorch's precision flags, and a CPU's thread count | Only transformers had them |
| vLLM, LMCache | `compilation_config`, without locations, statistics and batch sizes | Inductor fuses operators |
| | The configuration of each loaded module | Llama 4 |
| | The scales and offsets of each loaded `FusedMMInputNorm` | [Requests carry raw pixels](bugs/image-normalization.md) |
| | `max_model_len` at the load | [vLLM can lower it afterwards](bugs/fitted-context-length.md) |
| | The added tokens of the tokenizer, for models with media | MiniCPM-V 4.7 reads ids from it in the worker |
| | The releases of Triton, FlashInfer and other kernel packages | Only SGLang had them |
| | `disable_custom_all_reduce`, `expert_placement_strategy`, `enable_hc_sp`, `mori_ep_v2` | The order of a sum over ranks |
| | `VLLM_TUNED_CONFIG_FOLDER`, `VLLM_FLASHINFER_AUTOTUNE_SKIP_OPS` | Tile sizes. vLLM's own compilation key omits them. |
| SGLang | `enable_torch_compile`, the prefill graph's compiler, `disable_shared_experts_fusion`, `disable_chunked_prefix_cache`, `deepep_mode` | Other kernels |
| | The `lora_scale` of a Kev checkpoint | The load merges the adapter with it, and `adapter_config.json` is read earlier |
| | `tp_size`, `moe_dense_tp_size`, the placement of experts, and the arguments that select a collective | With attention replicas, only the attention's share of `tp_size` was covered |

## Still ignored in vLLM and LMCache

| Settings | Reason |
|---|---|
| `model`, `revision`, `hf_config_path`, `hf_token`, `trust_remote_code`, `code_revision`, `hf_overrides` | The digest has the loaded files and code, and the identity has the effective `hf_config` |
| `served_model_name` | Only the refused tensorizer loader and Gemma 4's input processing name it |
| `generation_config`, its override, and `generation_config.json` | Llama 4 is covered. Gemma 4 reads `suppress_tokens`, which acts on the logits. Its other readers are diffusion models, which are refused. |
| The tokenizer's settings and files | Keys cover token ids and processed media. DeepSeek-V4.1 derives n-gram tables from it, and is refused. |
| The processors' files, and `hf_image_processor_config` | Keys cover processed media, and the identity has the loaded normalization. Workers otherwise read only the largest number of frames, for CUDA graphs, or what the refused video pruning needs. |
| The other attributes of `ModelConfig` that are not fields | `model_arch_config`, `attention_chunk_size`, `runner_type`, `convert_type` and the cached properties derive from `hf_config` and the fields. `encoder_config` concerns tokenization and pooling. No other section of the identity has such attributes. |
| `enforce_eager` | It acts through the compilation mode and the CUDA graphs. One model also pads its RoPE table. |
| `seed` | It seeds sampling. `load_format` `dummy` is refused. |
| `masked_token_ids`, `logits_processors`, `max_logprobs`, `logprobs_mode`, `use_fp64_gumbel`, `return_sampling_mask`, and the watermark, reasoning and structured output sections | After the logits |
| The allocator, sleep and offload settings, `engram_config`, `max_loras`, `max_cpu_loras`, the media caches, `skip_mm_profiling`, warm-ups | The location of memory, capacity, and the duration of the start |
| `scheduler_config`, CUDA graph modes and sizes, compile ranges, microbatches, the dummy inputs of idle replicas | Batching |
| `optimization_level`, `performance_mode` | They only fill in other fields |
| The rest of `cache_config` | Capacity, or described by the cache groups and tensors; the replay features are refused |
| The rest of `parallel_config` and `load_config` | Addresses, ranks, timeouts and the order of reads, or refused |
| Variables that match the deployment pattern, or that `compile_factors` omits | Addresses, locations, logs, media limits and timeouts. Media are hashed after their decoding. The thread count is now read from PyTorch. |

## Still ignored in SGLang

| Settings | Reason |
|---|---|
| The namespaces `serving`, `observability`, `disagg` and `device` | Outside the forward pass. Hooks, monitors and decode servers are refused, and the identity has the processor. |
| `schedule`, `exec.overlap`, the rest of `exec.graph`, pipeline microbatches, `deepep_config`, LoRA capacity, Mamba tracking, draft lengths | Batching. The pools' layout has the page size. |
| `mm` | Requests with media bypass the cache |
| Paths, loaders' threads, `context_length`, `json_model_override_args`, `quantization_param_path`, `lora_paths` | The digests have the loaded files and the effective configuration |
| `enable_fp32_lm_head`, `enable_dp_lm_head`, `speculative_token_map`, custom logit processors, `generation_config.json` | After the last layer. No model reads that file. |
| `decision_config.json`, `joint_head_config.json`, `decision.json`, the rest of `head.pt` | Heads and prompts. A non-causal mode reaches `hf_config`, and is refused. |
| `hicache_*`, eviction policies, memory savers | The location of bytes |

transformers hashes the tensors, attributes and code of the loaded model, so it has no list.

## Not covered

These change only the rounding, and no setting shows them: an autotuner's choice, the algorithm that NCCL derives from the links between the
GPUs, the files in `VLLM_TUNED_CONFIG_FOLDER`, and a library that `LD_PRELOAD` or `VLLM_NCCL_SO_PATH` replaces.
