"""Keeps the pages of a transfer allocated until the LMCache server has answered it.

LMCache releases them when the server misses a heartbeat or a timeout. A server that was only paused then
stores another request's state under the transfer's keys, or loads into another request's pages.
"""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any


@dataclass
class _Pin:
    pages: list[Any]
    remaining_workers: int


class PagePins:
    """The scheduler's half. `pool` is vLLM's `BlockPool`."""

    def __init__(self, pool: Any, worker_count: int) -> None:
        self._pool = pool
        self._worker_count = worker_count
        self._pins: dict[str, _Pin] = {}
        self._pin_numbers = itertools.count()

    def pin_pages(self, page_ids: Iterable[int]) -> str:
        """Add a reference to each page, and return the id by which the workers release them."""
        pages = [self._pool.blocks[page_id] for page_id in page_ids]
        self._pool.touch(pages)
        pin_id = f"kvfence: pin {next(self._pin_numbers)}"
        self._pins[pin_id] = _Pin(pages, self._worker_count)
        return pin_id

    def release_pages(self, worker_counts: dict[str, int]) -> None:
        """Remove the pin ids from `worker_counts`, and free the pages that every worker has released."""
        for pin_id in [each for each in worker_counts if each in self._pins]:
            pin = self._pins[pin_id]
            pin.remaining_workers -= worker_counts.pop(pin_id)
            if pin.remaining_workers == 0:
                self._pool.free_blocks(reversed(self._pins.pop(pin_id).pages))


class PendingTransfers:
    """A worker's half. It keeps the futures that LMCache abandons."""

    def __init__(self) -> None:
        self._futures: dict[str, Any] = {}

    def add_transfers(self, transfers: Iterable[Any], worker_adapter: Any) -> None:
        """Record one step's `transfers`, after their submission. One that LMCache dropped has no future."""
        for transfer in transfers:
            if transfer.direction == "STORE":
                future = worker_adapter.store_futures.get(transfer.request_id)
            else:
                future, _ = worker_adapter.retrieve_futures.get(transfer.request_id, (None, None))
            self._futures[transfer.pin_id] = future

    def take_ended_pin_ids(self) -> list[str]:
        """Return the pins of the transfers that have ended since the last call."""
        pin_ids = [pin_id for pin_id, future in self._futures.items() if future is None or future.query()]
        for pin_id in pin_ids:
            del self._futures[pin_id]
        return pin_ids
