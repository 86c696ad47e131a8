"""Decides which vLLM configurations may use the cache, and derives their identity.

`config` is a `VllmConfig` and `kv_cache_config` a `KVCacheConfig`.
"""

import math
import re
from collections.abc import Mapping
from typing import Any

import kvfence
from kvfence.adapters.common import compute_digest, raise_refusals
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.pages import PageLayout

SUPPORTED_RELEASE = "0.33"
# Incremented when the order of bytes within a block changes.
_BLOCK_FORMAT = 1
_DEFAULT_BLOCK_TOKENS = 256
_MAX_BLOCK_BYTES = 64 << 20
_CRYPTOGRAPHIC_HASHES = ("sha256", "sha256_cbor")
_CACHE_DTYPES = ("auto", "float16", "bfloat16", "fp8", "fp8_e4m3", "fp8_e5m2")
# These loaders read the files of the Hub commit. Others may read weights from elsewhere.
_HUB_LOAD_FORMATS = ("auto", "hf", "safetensors", "pt", "mistral")


def check_configuration(config: Any, kv_cache_config: Any, vllm_version: str) -> None:
    """Raise `ValueError` with every reason for which the connector is not known to be safe."""
    model, cache, parallel = config.model_config, config.cache_config, config.parallel_config
    policy = config.kv_transfer_config.kv_load_failure_policy
    specs = [group.kv_cache_spec for group in kv_cache_config.kv_cache_groups]
    spec_names = [type(spec).__name__ for spec in specs]
    is_full_attention = spec_names == ["FullAttentionSpec"]
    refusals = {
        f"vLLM is {vllm_version}, expected {SUPPORTED_RELEASE}.x": (
            not vllm_version.startswith(f"{SUPPORTED_RELEASE}.")
        ),
        f"kv_load_failure_policy is {policy!r}, expected 'recompute': an eviction would fail a request": (
            policy != "recompute"
        ),
        f"prefix_caching_hash_algo is {cache.prefix_caching_hash_algo!r}, expected one of "
        f"{_CRYPTOGRAPHIC_HASHES}: a collision would be a wrong hit": (
            cache.prefix_caching_hash_algo not in _CRYPTOGRAPHIC_HASHES
        ),
        f"kv_cache_dtype is {cache.cache_dtype!r}, expected one of {_CACHE_DTYPES}": (
            cache.cache_dtype not in _CACHE_DTYPES
        ),
        f"the KV cache groups are {spec_names}, expected one FullAttentionSpec": not is_full_attention,
        "the model has sliding-window or chunked attention": (
            is_full_attention and bool(specs[0].sliding_window or specs[0].attention_chunk_size)
        ),
        "attention is not causal: a block would depend on later tokens": (
            (is_full_attention and specs[0].non_causal)
            or config.attention_config.use_non_causal
            or model.is_mm_prefix_lm
            or config.diffusion_config is not None
        ),
        f"the runner is {model.runner_type!r}, expected 'generate'": model.runner_type != "generate",
        "speculative_config is set: a block could depend on later tokens": (
            config.speculative_config is not None
        ),
        "engram_config is set: the model has state outside the KV cache": config.engram_config is not None,
        "enable_return_routed_experts is set: the cache holds no routing data": (
            config.aux_output_config.enabled
        ),
        "kv_sharing_fast_prefill is set": cache.kv_sharing_fast_prefill,
        "pipeline_parallel_size is above 1": parallel.pipeline_parallel_size > 1,
        "decode_context_parallel_size or prefill_context_parallel_size is above 1": (
            parallel.decode_context_parallel_size > 1 or parallel.prefill_context_parallel_size > 1
        ),
        "weight_transfer_config or enable_sleep_mode is set: weights could change under one identity": (
            config.weight_transfer_config is not None or model.enable_sleep_mode
        ),
        "load_format is 'dummy': the weights are random": config.load_config.load_format == "dummy",
    }
    raise_refusals("vLLM", refusals)


def derive_identity(
    config: Any, kv_cache_config: Any, options: Options, layout: PageLayout, runtime: Mapping[str, str]
) -> kvfence.Identity:
    """Return one worker's identity. `runtime` holds what only the worker knows, such as its rank."""
    model = config.model_config
    commit = _find_hub_commit(config)
    if commit is None and options.model_version is None:
        raise ValueError(
            f"the weights of {model.model!r} have no Hub commit: set 'model_version' in "
            "kv_connector_extra_config to a value that changes whenever the weights do"
        )
    (group,) = kv_cache_config.kv_cache_groups
    page_tokens = group.kv_cache_spec.block_size
    block_tokens = _choose_block_tokens(options.block_tokens, page_tokens, layout.page_bytes)
    load = config.load_config
    return kvfence.Identity(
        tenant=options.tenant,
        model_version=options.model_version or f"{model.model}@{commit}",
        layout=f"vllm-{_BLOCK_FORMAT}-{kv_cache_config.kv_cache_layout}-{page_tokens}",
        block_tokens=block_tokens,
        block_bytes=block_tokens // page_tokens * layout.page_bytes,
        extras={
            **runtime,
            "weights": compute_digest(
                model.model,
                model.model_weights,
                commit,
                load.load_format,
                load.ignore_patterns,
                load.model_loader_extra_config,
            ),
            # compute_hash() covers quantization and max_model_len, which selects LongRoPE's factors.
            "model": compute_digest(
                model.compute_hash(), model.hf_config.to_dict(), model.dtype, config.additional_config
            ),
            "attention": config.attention_config.compute_hash(),
            "kv_cache": compute_digest(
                config.cache_config.cache_dtype, repr(group.kv_cache_spec), group.layer_names
            ),
            "tensor_parallel_size": str(config.parallel_config.tensor_parallel_size),
        },
    )


def _find_hub_commit(config: Any) -> str | None:
    model = config.model_config
    if model.model_weights or config.load_config.load_format not in _HUB_LOAD_FORMATS:
        return None
    # Only a revision that the Hub resolved has this attribute. A local directory ignores `revision`.
    commit = getattr(model.revision, "resolved", None)
    return commit if isinstance(commit, str) and re.fullmatch("[0-9a-f]{40}", commit) else None


def _choose_block_tokens(requested: int | None, page_tokens: int, page_bytes: int) -> int:
    max_pages = _MAX_BLOCK_BYTES // page_bytes
    if requested is None:
        page_count = math.ceil(_DEFAULT_BLOCK_TOKENS / page_tokens)
        while page_count > max(max_pages, 1):
            page_count //= 2
    elif requested % page_tokens:
        raise ValueError(f"block_tokens is {requested}, expected a multiple of block_size {page_tokens}")
    else:
        page_count = requested // page_tokens
    if page_count > max_pages:
        raise ValueError(
            f"a block of {page_count * page_tokens} tokens has {page_count * page_bytes} bytes, above the "
            f"limit of {_MAX_BLOCK_BYTES}: reduce block_tokens or vLLM's block_size"
        )
    return page_count * page_tokens
