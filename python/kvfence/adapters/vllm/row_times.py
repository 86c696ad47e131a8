"""The state time of each row of vLLM's host buffer. `manager` is a `CPUOffloadingManager`."""

import time
from collections.abc import Sequence
from typing import Any

import numpy as np

from kvfence.adapters.vllm.page_times import PageTimes


class RowTimes:
    """A row dates from its load or the request that filled it, and passes that time to each reader."""

    def __init__(self, manager: Any, page_times: PageTimes) -> None:
        self._manager = manager
        self._page_times = page_times
        self._row_times = np.zeros(manager._num_chunks)
        self._names: dict[int, bytes] = {}
        # The first allocates rows both for copies from the device and for loads from the cache.
        self._prepare_store, self._prepare_load = manager._prepare_store, manager.prepare_load
        manager._prepare_store, manager.prepare_load = self._record_new_rows, self._record_load

    def get_time(self, row_ids: Sequence[int]) -> float:
        """Return the earliest state time of `row_ids`."""
        return float(self._row_times[row_ids].min(initial=np.inf))

    def record_promotion(self, row_ids: Sequence[int]) -> None:
        """Call it before a load from the cache into `row_ids` starts."""
        self._row_times[row_ids] = time.monotonic()

    def evict_state(self, state_time: float) -> None:
        """Remove the rows and the pages of an outdated store. See `PageTimes.evict_pages`."""
        self._page_times.evict_pages(state_time)
        rows = {each: self._names[each] for each in np.flatnonzero(self._row_times == state_time).tolist()}
        chunks = {row_id: self._manager._policy.get(name) for row_id, name in rows.items()}
        self._manager._invalidate(
            [
                rows[row_id]
                for row_id, each in chunks.items()
                if each and each.chunk_id == row_id and each.is_ready
            ]
        )

    def _record_new_rows(self, keys: Any, req_context: Any, **keywords: Any) -> Any:
        output = self._prepare_store(keys, req_context, **keywords)
        if output is not None:
            row_ids = output.store_spec.chunk_ids.tolist()
            self._row_times[row_ids] = self._page_times.get_request_time(req_context.req_id)
            self._names.update(zip(row_ids, output.keys_to_store, strict=True))
        return output

    def _record_load(self, keys: Any, req_context: Any) -> Any:
        rows = self._prepare_load(keys, req_context)
        self._page_times.record_load(req_context.req_id, self.get_time(rows.chunk_ids.tolist()))
        return rows
