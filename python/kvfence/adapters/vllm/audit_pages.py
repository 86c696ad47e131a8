"""A worker's part of an audit: compares loaded pages with those that the last forward pass wrote."""

import logging
import re
from collections.abc import Iterator, Mapping
from typing import Any

import torch

from kvfence.adapters.audits import Comparison
from kvfence.adapters.quantization import may_hide_nan
from kvfence.adapters.state_distance import QUANTIZED_TOLERANCES, TOLERANCES, LayerState, compare_layers
from kvfence.adapters.vllm.groups import list_groups
from kvfence.adapters.vllm.messages import PagePairs
from kvfence.adapters.vllm.state_dtypes import get_attention_dtype
from kvfence.adapters.vllm.written_pages import read_pages

_logger = logging.getLogger("vllm.kvfence")


def compare_pages(
    config: Any, kv_cache_config: Any, kv_caches: Mapping[str, Any], pairs: PagePairs
) -> Comparison | None:
    """Return `None` if the pages cannot be compared. Waits for the device."""
    try:
        tolerances = QUANTIZED_TOLERANCES if may_hide_nan(config.model_config) else TOLERANCES
        return compare_layers(_iterate_layers(config, kv_cache_config, kv_caches, pairs), tolerances)
    except Exception:
        # An exception would end the engine and all its requests.
        _logger.exception("kvfence could not compare the pages of an audit")
        return None


def _iterate_layers(
    config: Any, kv_cache_config: Any, kv_caches: Mapping[str, Any], pairs: PagePairs
) -> Iterator[LayerState]:
    for group, layers, group_pairs in zip(
        list_groups(kv_cache_config), kv_cache_config.kv_cache_groups, pairs, strict=True
    ):
        names = [name for name in layers.layer_names if name in kv_caches]
        if names and group_pairs:
            dtype = getattr(torch, get_attention_dtype(config, group.specs))
            page_ids = [page_id for each in zip(*group_pairs, strict=True) for page_id in each]
            states = read_pages([kv_caches[name] for name in names], dtype, group.page_tokens, page_ids)
            for name, state in zip(names, states, strict=True):
                # Such as `model.layers.0.self_attn.attn`.
                is_first = set(re.findall(r"\.(\d+)\b", name)) == {"0"}
                yield LayerState(name, is_first, *state.chunk(2))
