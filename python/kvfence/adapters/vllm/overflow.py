"""Selects how a vLLM engine with quantized activations keeps a hidden overflow out of the cache.

A request needs no check if the bound of `kvfence.adapters.overflow_bound` covers it. Otherwise the workers
check its written pages. Where the pages would not show an overflow, the request bypasses the cache.
`config` is a `VllmConfig`.
"""

import logging
from typing import Any

import torch
from vllm import envs
from vllm.platforms import current_platform

from kvfence.adapters.overflow_bound import is_overflow_excluded
from kvfence.adapters.quantization import may_hide_nan
from kvfence.adapters.vllm import groups
from kvfence.adapters.vllm.acceptance import describe_text_model
from kvfence.adapters.vllm.overflow_policy import OverflowPolicy
from kvfence.adapters.weight_norms import UnboundedError

_logger = logging.getLogger("vllm.kvfence")

# The other drafters attend to hidden states that no normalization has bounded.
_BOUNDED_DRAFT_METHODS = ("mtp", "eagle3")
_TRANSPARENT_KINDS = (groups.FULL_ATTENTION, groups.SLIDING_WINDOW, groups.CHUNKED)


def create_overflow_policy(
    config: Any, kv_cache_config: Any, *, is_model_bounded: bool, stores_before_report: bool
) -> OverflowPolicy:
    """With `stores_before_report`, a rank stores its pages before it learns of another rank's overflow."""
    # MLA caches its latent before the projection, and Mamba's pages hold no values of single tokens.
    # Sparse attention reads only some tokens, and may compress or pack them.
    cache_groups = groups.list_groups(kv_cache_config)
    has_opaque_pages = any(each.kind not in _TRANSPARENT_KINDS for each in cache_groups)
    # The check of each store cannot read a packed page.
    has_quantizer = _has_quantizer(config) or any(
        groups.is_packed(spec) for each in cache_groups for spec in each.specs
    )
    # An FP8 layer hides the NaN of a 16-bit layer. `acceptance` permits both only with sparse attention.
    has_quantizer |= groups.has_mixed_precision(cache_groups)
    # ROCm's prefill attends to the 16-bit values, while the pages get saturated ones.
    has_opaque_pages |= current_platform.is_rocm() and _has_fp8_kv(config)
    return OverflowPolicy(has_quantizer, is_model_bounded, not (has_opaque_pages or stores_before_report))


def is_worker_bounded(config: Any, model: Any, draft_model: Any) -> bool:
    """Return whether a worker's loaded models pass the bound. Reads their weights only with a quantizer."""
    if not _has_quantizer(config):
        return False
    models = torch.nn.ModuleDict({"target": model})
    if draft_model is not None:
        models["drafter"] = draft_model
        if config.speculative_config.method not in _BOUNDED_DRAFT_METHODS:
            return _log_uncovered(f"speculative_config.method is {config.speculative_config.method!r}")
    try:
        check_router(models)
    except UnboundedError as error:
        return _log_uncovered(str(error))
    cache = config.cache_config
    # vLLM's kernels saturate an FP8 KV cache, so only a Mamba state has a narrower range.
    has_float16_state = "float16" in (cache.mamba_cache_dtype, cache.mamba_ssm_cache_dtype)
    return is_overflow_excluded(
        models,
        describe_text_model(config.model_config),
        _logger,
        rank_count=config.parallel_config.world_size_across_dp,
        state_dtypes=[torch.float16] if has_float16_state else [],
    )


def check_router(model: Any) -> None:
    """Raise `UnboundedError` if the selection of experts can divide by zero."""
    has_biased_router = any(name.endswith("e_score_correction_bias") for name, _ in model.named_parameters())
    if has_biased_router and not (current_platform.is_cuda() and envs.VLLM_USE_FUSED_MOE_GROUPED_TOPK):
        raise UnboundedError("only CUDA's fused router guards its division by the sum of the experts' scores")


def _has_quantizer(config: Any) -> bool:
    draft_config = getattr(config.speculative_config, "draft_model_config", None)
    return (
        any(map(may_hide_nan, filter(None, [config.model_config, draft_config])))
        or bool(config.model_config.is_hybrid and _has_fp8_kv(config))
        or _has_quantized_sparse_cache(config)
    )


def _has_quantized_sparse_cache(config: Any) -> bool:
    """Such a model has pages of several precisions. DeepSeek's indexer, with `index_topk`, is always FP8."""
    model = config.model_config.hf_text_config
    if getattr(model, "index_topk", None) or config.cache_config.cache_dtype == "fp8_ds_mla":
        return True
    has_indexer = any(getattr(model, name, None) for name in ("index_topk_blocks", "indexer_budget"))
    indexer_dtype = getattr(config.attention_config, "indexer_kv_dtype", "auto")
    return has_indexer and (_has_fp8_kv(config) or indexer_dtype not in ("auto", "bf16"))


def _has_fp8_kv(config: Any) -> bool:
    return bool(config.cache_config.cache_dtype.startswith("fp8"))


def _log_uncovered(cause: str) -> bool:
    _logger.warning("kvfence cannot exclude a NaN that this model's quantizers would hide: %s", cause)
    return False
