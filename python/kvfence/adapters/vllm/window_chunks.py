"""Keeps chunks of a sliding window with absent pages out of vLLM's host buffer, and so out of the cache.

After a local hit, a request has the null page in place of each page before its window. vLLM stores a chunk
if the pages in *that* window exist. A shorter prompt whose window covers the others then loads zeros.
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
        read_count = _count_read_pages(group, config.blocks_per_chunk)
        for index in iterate_candidates(config, group, state, *arguments, **keywords):
            end = (index + 1) * config.blocks_per_chunk
            if _NULL_PAGE_ID not in state.block_ids[end - read_count : end]:
                yield index

    candidates.iter_store_chunks = on_preemption.iter_store_chunks = iterate_chunks


def _count_read_pages(group: Any, pages_per_chunk: int) -> int:
    """Return how many of a chunk's last pages are read after a hit that ends with that chunk."""
    parameters = group.manager_config.params
    if not isinstance(parameters, SlidingWindowManager.Params):
        return pages_per_chunk
    # If the prompt ends there too, its last token is computed again, and its window starts one token earlier.
    token_count: int = parameters.sliding_window + parameters.extra_retained_tokens
    return min(pages_per_chunk, math.ceil(token_count / int(group.tokens_per_block)))
