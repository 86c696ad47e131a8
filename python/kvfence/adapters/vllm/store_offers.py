"""Keeps copies from the device from taking the rows of the host buffer that loads and new chunks need."""

from collections.abc import Callable, Sequence
from typing import Any

from vllm.v1.kv_offload.base import get_offload_group_idx


def install_offer_filter(manager: Any, is_cached: Callable[[str, bytes], bool]) -> None:
    """`manager` is a `TieringOffloadingManager`. `is_cached` takes a request id and a chunk's name."""
    prepare_store = manager.prepare_store

    def prepare_store_after_loads(names: Sequence[bytes], context: Any, **keywords: Any) -> Any:
        # vLLM allocates the rows of this step's loads last, and counts a load without rows as a miss.
        manager._flush_pending_promotions()
        # A request offers its whole prefix. One that exceeds the buffer could end before its new chunks fit.
        if len(names) > manager.primary_tier.get_num_available_chunks():
            names = _skip_cached_prefixes(names, lambda name: is_cached(context.req_id, name))
        return prepare_store(names, context, **keywords)

    manager.prepare_store = prepare_store_after_loads


def _skip_cached_prefixes(names: Sequence[bytes], is_cached: Callable[[bytes], bool]) -> list[bytes]:
    """Keep each group from its first missing chunk on: vLLM asserts that it retries a suffix of the offer."""
    kept_names, started_group_ids = [], set()
    for name in names:
        group_id = get_offload_group_idx(name)
        if group_id in started_group_ids or not is_cached(name):
            started_group_ids.add(group_id)
            kept_names.append(name)
    return kept_names
