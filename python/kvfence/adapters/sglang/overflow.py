"""Applies the bound of `kvfence.adapters.overflow_bound` to an SGLang server with quantized activations.

A storage back end has no hook after a forward pass, so whatever the bound does not cover is not cached.
"""

import logging

from sglang.srt import runtime_context
from sglang.srt.configs.hybrid_arch import mambaish_config
from sglang.srt.configs.mamba_utils import mamba2_state_dtype
from sglang.srt.distributed import parallel_state

from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.overflow_bound import is_overflow_excluded
from kvfence.adapters.quantization import may_hide_nan
from kvfence.adapters.sglang.ranks import gather_from_ranks
from kvfence.adapters.sglang.server import has_indexer, may_have_fp8_kv, quantizes_messages

_logger = logging.getLogger(__name__)


def has_quantizer() -> bool:
    """Return whether this server may turn NaN into a finite value."""
    model = runtime_context.process_model_config()
    has_mamba_with_fp8_kv = may_have_fp8_kv(model) and mambaish_config(model) is not None
    return may_hide_nan(model) or quantizes_messages() or has_mamba_with_fp8_kv or has_indexer(model)


def may_hide_overflow() -> bool:
    """Return whether any rank fails the bound. All ranks must call it, after the digest of the weights."""
    # A cache controller outside a scheduler process has no model, and so computes no state.
    if not has_quantizer() or runtime_context.publish_role() != "scheduler":
        return False
    scheduler = find_caller_variable("self", "Scheduler")
    runner, config = scheduler.tp_worker.model_runner, runtime_context.process_model_config()
    state_dtypes = [runner.kv_cache_dtype]
    if mambaish_config(config) is not None:
        state_dtypes += vars(mamba2_state_dtype(config.hf_config)).values()
    is_bounded = is_overflow_excluded(
        runner.model,
        config.hf_text_config.to_dict(),
        _logger,
        rank_count=parallel_state.get_world_group().world_size,
        state_dtypes=state_dtypes,
        divides_by_global_scale=True,
    )
    return not all(gather_from_ranks(is_bounded))
