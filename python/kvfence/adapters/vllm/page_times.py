"""The state time of each page and request. `cache_manager` is a `KVCacheManager`."""

import time
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np


class PageTimes:
    """A request dates from its first allocation or its oldest hit, and a page from its request."""

    def __init__(self, cache_manager: Any) -> None:
        self._cache_manager = cache_manager
        # The time of all state whose origin is not known.
        self._start_time = self._allocation_time = time.monotonic()
        pool = cache_manager.block_pool
        self._page_times = np.full(len(pool.blocks), self._start_time)
        self._request_times: dict[str, float] = {}
        self._get_new_blocks = pool.get_new_blocks
        pool.get_new_blocks = self._record_new_pages

    def remove_request(self, request_id: str) -> None:
        """Forget a request for which no transfer will start."""
        self._request_times.pop(request_id, None)

    def get_request_time(self, request_id: str) -> float:
        """Return the state time of everything that the request computes."""
        return self._request_times.get(request_id, self._start_time)

    def allocate_pages(self, request_id: str, hit_pages: Any, allocate: Callable[[], Any]) -> Any:
        """Return `allocate()`, which is `None` or gives the request `hit_pages`, a `KVCacheBlocks`."""
        state_time = self._request_times.get(request_id) or time.monotonic()
        if hit_pages is not None:
            state_time = float(self._page_times[_list_page_ids(hit_pages.blocks)].min(initial=state_time))
        self._allocation_time = state_time
        try:
            new_pages = allocate()
        finally:
            self._allocation_time = self._start_time
        if new_pages is not None:
            self._request_times[request_id] = state_time
        return new_pages

    def record_load(self, request_id: str, state_time: float) -> None:
        """Record that the request's pages receive state of `state_time` from another cache of the engine."""
        if state_time < self._request_times.get(request_id, state_time):
            self._request_times[request_id] = state_time
            page_ids = _list_page_ids(self._cache_manager.coordinator.get_blocks(request_id))
            self._page_times[page_ids] = np.minimum(self._page_times[page_ids], state_time)

    def evict_pages(self, state_time: float) -> None:
        """Remove the pages of an outdated store from the prefix index, so that they are computed again.

        Otherwise no request with a frequently used prefix would store again. Call it between allocations.
        """
        self._cache_manager.evict_blocks(set(np.flatnonzero(self._page_times == state_time).tolist()))

    def _record_new_pages(self, *arguments: Any, **keywords: Any) -> Any:
        pages = self._get_new_blocks(*arguments, **keywords)
        for page in pages:
            self._page_times[page.block_id] = self._allocation_time
        return pages


def _list_page_ids(page_tables: Iterable[Iterable[Any]]) -> list[int]:
    return [page.block_id for pages in page_tables for page in pages if not page.is_null]
