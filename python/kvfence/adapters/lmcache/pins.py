"""Keeps the pages of a transfer allocated until the LMCache server has answered it or has restarted.

LMCache releases them when the server misses a heartbeat or a timeout. A server that was only paused then
stores another request's state under the transfer's keys, or loads into another request's pages.
"""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from lmcache.v1.multiprocess.futures import MessagingFuture

from kvfence.adapters.lmcache.retransmission import Retransmitter
from kvfence.adapters.lmcache.server_monitor import ServerMonitor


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
    """A worker's half. It keeps the futures that LMCache abandons. Create it after the registration."""

    def __init__(self, worker_adapter: Any) -> None:
        self._adapter = worker_adapter
        self._monitor = ServerMonitor(worker_adapter, worker_adapter.req_client)
        Retransmitter(worker_adapter.req_client, lambda: self._monitor.server_id)
        # By pin id: the future, and the id of the server that got the transfer.
        self._futures: dict[str, tuple[Any, int | None]] = {}
        self._server_id = self._monitor.query_server_id(worker_adapter._mq_timeout)
        self._ended_server_ids: set[int] = set()
        self._register_again = worker_adapter._reregister_kv_caches_callback
        worker_adapter._reregister_kv_caches_callback = self._recover_server

    def add_transfers(self, transfers: Iterable[Any]) -> None:
        """Record one step's `transfers`, after their submission. One that LMCache dropped has no future."""
        for transfer in transfers:
            if transfer.direction == "STORE":
                future = self._adapter.store_futures.get(transfer.request_id)
            else:
                future, _ = self._adapter.retrieve_futures.get(transfer.request_id, (None, None))
            self._futures[transfer.pin_id] = future, self._server_id

    def take_ended_pin_ids(self) -> list[str]:
        """Return the pins of the transfers that have ended since the last call."""
        pin_ids = [
            pin_id
            for pin_id, (future, server_id) in self._futures.items()
            if future is None or server_id in self._ended_server_ids or future.query()
        ]
        for pin_id in pin_ids:
            future, server_id = self._futures.pop(pin_id)
            if server_id in self._ended_server_ids:
                self._fail_transfer(future)
        return pin_ids

    def _fail_transfer(self, lost_future: Any) -> None:
        """LMCache discards `lost_future` only if a step runs between a failed heartbeat and the recovery."""
        failed_future = MessagingFuture()
        failed_future.set_result(False)
        for request_id, future in self._adapter.store_futures.items():
            if future is lost_future:
                self._adapter.store_futures[request_id] = failed_future
        for request_id, (future, page_ids) in self._adapter.retrieve_futures.items():
            if future is lost_future:
                self._adapter.retrieve_futures[request_id] = failed_future, page_ids

    def _recover_server(self) -> bool:
        """The heartbeat thread calls this when a server answers again. No transfer starts meanwhile."""
        # A new server cannot access this worker's pages before the registration.
        server_id = self._query_server_id()
        if server_id is None:
            return False
        if self._server_id and server_id and server_id != self._server_id:
            self._ended_server_ids.add(self._server_id)
        self._server_id = server_id
        return bool(self._register_again()) and self._query_server_id() == server_id

    def _query_server_id(self) -> int | None:
        return self._monitor.query_server_id(self._adapter._heartbeat_interval)
