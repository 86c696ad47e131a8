# Which releases, families and features does the SGLang back end accept?

**Problem.** SGLang 1.0.2 ran without the cache. Every model that accepts images needed `--disable-multimodal`, speculative decoding and all
new families were refused, and no test started a server.

## Releases

1,642 files of `sglang/srt` differ between 1.0.1 and 1.0.2. We read the storage interface, the page hash, the weight updater, the request fields and the
list of server arguments, but not the kernels: the release is in the identity, so a kernel can only agree with itself.

| Change | Decision |
|---|---|
| `initial_reasoning_state`, `return_sampling_logprobs`; `stop_token_ids_only` and `ignore_stop_in_reasoning` of the sampling parameters | Safe: they act after the logits |
| `aux_output_keys` | Bypass: blocks do not hold those outputs |
| `rocm_quick_reduce_quantization`, in the namespace `exec.comm` | In the identity. It quantizes the all-reduce. |
| `activation_monitors`, in the namespace `observability` | Refused, as `forward_hooks` is |
| `hicache_mamba_dtype`, `kv_cache_dtype_skip_layers` | Refused as unknown arguments |

The third and fourth would have been accepted silently, because their namespaces are neutral. A test now lists each reviewed argument of those namespaces.
The third also showed that 1.0.1's variable `ROCM_QUICK_REDUCE_QUANTIZATION` was missing from the identity.

`scripts/test-adapters --release` must make the adapters accept an untested release, also in child processes. A variable that the product reads would be a
way around `verified_engine_version`, and a patch in `conftest.py` does not reach a child. The script edits a temporary copy of the package instead.

## Images

Options: trust SGLang's keys for media, or bypass. SGLang marks media in the token ids with values derived from a hash, and 1.0.2 adds several kinds of media
identity, of which callers can supply some. So a request with media bypasses the cache, and only the refusal of the whole model went.
A text request with an id outside the vocabulary bypasses too, since it could equal such a mark.

## Evidence

A complete server runs on a CPU with two replaced copy kernels and PyTorch's attention (see below).

| Family or feature | Result |
|---|---|
| Llama 3 and 4, Gemma 3 and 4, Ministral 3, Mistral Small 4, Qwen3-VL | A second server gives the same log probabilities, bit for bit |
| DeepSeek-V3.2 | SGLang queries CUDA while it resolves its arguments. Tested from device pool to device pool instead. |
| EAGLE | SGLang refuses it without its compiled CPU kernels. Tested in the same way. |
| Kimi Linear | On this platform, Mamba layers need a page size of 1. Tested in the same way. |
| Mistral Small 4 in the Hub's format | SGLang has no class for it. It loads Mistral's format as `deepseek_v3`, so `mistral4` stays refused. |
| DeepSeek-V4, GLM-5.3-Flash, MiniMax-M3, Qwen4 | Their pools have no test, so they stay refused |

**A wrong guess.** We first restored into the same server after `/flush_cache`, and Gemma 4 passed. With a second server, Gemma 3 gave other log probabilities.
SGLang's `torch_native` back end writes a window's state to its own pool, and reads it at the indices of the full pool. Those agree in a new server,
but not after a hit, which restores only the last pages of the window. The flushed server had passed on its own stale pages. That combination is now
refused, and the test's server translates the indices.

Beside replicated MLA pages, only rank 0 backs up by default. An EAGLE3 drafter with ordinary heads is sharded, so its pool has a key for each rank, and the back end
sets `rank_keyed_mha_drafts`. With the old rule for replicated pools, every rank would have loaded the heads of rank 0.
