"""Keeps each hit within the pages that its chunks are certain to hold.

A request has the null page in place of each page before its sliding window, and vLLM copies that page into a
chunk like any other. No key says which pages of a chunk are filled. So `_count_filled_pages` is a contract:
a chunk is stored only with that many last pages, and a hit reads no other page.
"""

import functools
import math
from collections.abc import Iterator
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.offloading.store_triggers import candidates, on_preemption
from vllm.v1.core.single_type_kv_cache_manager import SlidingWindowManager

_NULL_PAGE_ID = 0


@functools.cache
def install_chunk_filter() -> None:
    """Wrap the function by which vLLM selects the chunks to store."""
    iterate_candidates = candidates.iter_store_chunks

    def iterate_chunks(
        config: Any, group: Any, state: Any, *arguments: Any, **keywords: Any
    ) -> Iterator[int]:
        filled_count = _count_filled_pages(group)
        for index in iterate_candidates(config, group, state, *arguments, **keywords):
            end = (index + 1) * config.blocks_per_chunk
            if _NULL_PAGE_ID not in state.block_ids[end - filled_count : end]:
                yield index

    candidates.iter_store_chunks = on_preemption.iter_store_chunks = iterate_chunks


def install_hit_filter(scheduler: Any) -> None:
    """Shorten each hit that would read other pages. `scheduler` is an `OffloadingConnectorScheduler`.

    A hit can end within a chunk of one group, because the chunks of another group have fewer tokens.
    """
    find_hit = scheduler._lookup_complete_chunks
    groups = [
        each
        for each in scheduler.config.kv_group_configs
        if _count_filled_pages(each) < scheduler.config.blocks_per_chunk
    ]

    def find_filled_hit(state: Any, max_token_count: int | None, **keywords: Any) -> tuple[int | None, Any]:
        local_tokens = state.num_locally_computed_tokens
        while True:
            token_count, boundary = find_hit(state, max_token_count, **keywords)
            if not token_count:
                return token_count, boundary
            end_token = local_tokens + token_count
            limit = min((_limit_hit(each, local_tokens, end_token) for each in groups), default=end_token)
            if limit == end_token:
                return token_count, boundary
            max_token_count = max(0, limit - local_tokens)

    scheduler._lookup_complete_chunks = find_filled_hit


def _count_filled_pages(group: Any) -> int:
    """Return how many last pages each stored chunk of `group` holds. It is a part of the block format."""
    pages_per_chunk: int = group.tokens_per_chunk // group.tokens_per_block
    if not isinstance(group.manager_config.params, SlidingWindowManager.Params):
        return pages_per_chunk
    # If a prompt ends with the chunk, its last token is computed again, and needs one earlier token.
    return min(pages_per_chunk, math.ceil((_count_window_tokens(group) + 1) / int(group.tokens_per_block)))


def _count_window_tokens(group: Any) -> int:
    """Return the number of tokens before the end of a hit for which vLLM loads pages."""
    return int(group.manager_cls.sliding_window_reach(group.manager_config))


def _limit_hit(group: Any, local_tokens: int, end_token: int) -> int:
    """Return `end_token` if a load up to it reads only filled pages, or else the start of its last chunk."""
    chunk_start: int = (end_token - 1) // group.tokens_per_chunk * group.tokens_per_chunk
    filled_start = chunk_start + group.tokens_per_chunk - _count_filled_pages(group) * group.tokens_per_block
    first_read_token = max(local_tokens, end_token - _count_window_tokens(group))
    return end_token if first_read_token >= filled_start else chunk_start
