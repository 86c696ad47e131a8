"""The state time of the pages in SGLang's tree.

The tree keeps a prompt's first page while it has any page that was computed from it. All pages with the same
first page therefore share one time: the earliest since the tree got that page.
"""

import functools
import threading
import time
from collections import OrderedDict
from typing import Any

from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.mem_cache.utils import get_storage_hash_str

from kvfence.adapters.common import find_caller_variable

_MAX_PREFIX_COUNT = 1 << 17


class PrefixTimes:
    """State times by the hash of a first page. An unknown page is as old as this object."""

    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._lock = threading.Lock()
        self._times: OrderedDict[str, float] = OrderedDict()

    def get_time(self, first_hash: str) -> float:
        """Return the state time of every page of the prompts that start with `first_hash`."""
        with self._lock:
            return self._times.get(first_hash, self._start_time)

    def record_insertion(self, first_hash: str, state_time: float | None, *, is_new: bool) -> None:
        """`is_new` states that the tree did not have the first page."""
        state_time = self._start_time if state_time is None else state_time
        with self._lock:
            previous_time = self._times.pop(first_hash, self._start_time)
            self._times[first_hash] = state_time if is_new else min(state_time, previous_time)
            if len(self._times) > _MAX_PREFIX_COUNT:
                self._times.popitem(last=False)


def install_insertion_hooks() -> None:
    """Wrap the two methods by which state enters a tree. `requests` sets each request's arrival time."""
    insert, handle_prefetch_result = UnifiedRadixCache.insert, UnifiedRadixCache._handle_prefetch_result

    @functools.wraps(insert)
    def insert_computed_pages(tree: Any, params: Any) -> Any:
        result = insert(tree, params)
        if (times := _find_times(tree)) and len(params.key) >= tree.page_size:
            (first_hash,) = get_storage_hash_str(params.key[: tree.page_size], page_size=tree.page_size)
            arrival_time = getattr(find_caller_variable("req", "Req"), "kvfence_arrival_time", None)
            times.record_insertion(first_hash, arrival_time, is_new=result.prefix_len == 0)
        return result

    @functools.wraps(handle_prefetch_result)
    def insert_loaded_pages(tree: Any, operation: Any) -> None:
        anchor_id, key, *_ = tree.ongoing_prefetch[operation.handle]
        handle_prefetch_result(tree, operation)
        # Any other anchor was in the tree before the load, and so is older.
        if (times := _find_times(tree)) and tree.is_root(anchor_id) and operation.hash_value:
            is_new = (
                tree.prefetch_loaded_storage_start_by_reqid.get(operation.handle) == 0
                and tree.tree_core.match_full_device_prefix(key)[0] == 0
            )
            times.record_insertion(operation.hash_value[0], operation.start_time, is_new=is_new)

    UnifiedRadixCache.insert = insert_computed_pages
    UnifiedRadixCache._handle_prefetch_result = insert_loaded_pages


def _find_times(tree: Any) -> PrefixTimes | None:
    return getattr(getattr(tree.cache_controller, "storage_backend", None), "prefix_times", None)
