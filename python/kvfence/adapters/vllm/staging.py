"""Transfers pages in device memory through rings of pinned host memory.

`kvfence.SlotRing` runs the calls. One thread for each direction copies all slots that are ready at once,
because each PyTorch operation releases the GIL and regaining it from a busy engine takes milliseconds.

The code for devices has run only on CPU tensors with mock streams, never on a GPU.
"""

import logging
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np
import torch

import kvfence
from kvfence.adapters.vllm.messages import Transfer
from kvfence.adapters.vllm.pages import PageLayout, PendingTransfer

_logger = logging.getLogger("vllm.kvfence")

# A slot has this size or one block.
_SLOT_BYTES = 8 << 20
_MIN_SLOT_COUNT = 4
# Bounds the temporary device memory of one copy.
_MAX_DEVICE_COPY_BYTES = 128 << 20
_SKIPPED_PAGE = -1
_IDLE_TIMEOUT_SECONDS = 0.1


@dataclass
class _StagedTransfer:
    # `_SKIPPED_PAGE` for a page that is received but not used.
    page_ids: list[int]
    # Follows the work that the engine had queued on the device when the transfer started.
    engine_event: Any
    has_failed_copy: bool = False
    statuses: list[str] = field(default_factory=list)
    ended: threading.Event = field(default_factory=threading.Event)

    def done(self) -> bool:
        return self.ended.is_set()

    def wait_for_statuses(self) -> list[str]:
        self.ended.wait()
        return self.statuses


class _Pipeline:
    """The ring, copy stream and thread of one direction. `pages` is indexed by page, layer and word."""

    def __init__(
        self,
        client: kvfence.Client,
        operation: Literal["restore", "store"],
        pages: Any,
        block_bytes: int,
        ring_bytes: int,
    ) -> None:
        self._pages = pages
        self._is_load = operation == "restore"
        page_bytes = pages[0].numel() * pages.element_size()
        slot_bytes = max(1, _SLOT_BYTES // block_bytes) * block_bytes
        self._pages_per_block = block_bytes // page_bytes
        self._rows_per_slot = slot_bytes // page_bytes
        row_count = max(_MIN_SLOT_COUNT, ring_bytes // slot_bytes) * self._rows_per_slot
        self._max_copy_rows = row_count if pages.is_cpu else max(1, _MAX_DEVICE_COPY_BYTES // page_bytes)
        # Each row holds one page. Unlike PyTorch, NumPy keeps the GIL while it slices.
        self._rows = torch.zeros(
            (row_count, *pages.shape[1:]), dtype=pages.dtype, device="cpu", pin_memory=not pages.is_cpu
        ).numpy()
        self._ring = kvfence.SlotRing(client, operation, self._rows, slot_bytes)
        self._device_module = torch.get_device_module(pages.device)
        self._stream = None if pages.is_cpu else self._device_module.Stream(pages.device)
        self._transfers: dict[int, _StagedTransfer] = {}
        # Keeps the thread from receiving a stream before it is in `_transfers`.
        self._lock = threading.Lock()
        self._is_closed = False
        self._thread = threading.Thread(target=self._run_loop, name=f"kvfence-{operation}", daemon=True)
        self._thread.start()

    def start_transfer(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        engine_event = None
        if self._stream is not None:
            engine_event = self._device_module.current_stream(self._pages.device).record_event()
        page_ids = [_SKIPPED_PAGE] * transfer.skipped_page_count + transfer.page_ids
        staged = _StagedTransfer(page_ids, engine_event)
        with self._lock:
            self._transfers[self._ring.submit(keys, timeout)] = staged
        return staged

    def close(self) -> None:
        self._is_closed = True
        self._thread.join()

    def _run_loop(self) -> None:
        while self._transfers or not self._is_closed:
            batches, ends = self._ring.receive(_IDLE_TIMEOUT_SECONDS)
            with self._lock:
                transfers = {batch[0]: self._transfers[batch[0]] for batch in batches}
                ended = [(self._transfers.pop(stream), outcome) for stream, outcome in ends]
            for transfer, outcome in ended:
                statuses = outcome.statuses
                transfer.statuses = ["error"] * len(statuses) if transfer.has_failed_copy else statuses
                transfer.ended.set()
            if batches:
                try:
                    self._copy_batches(batches, transfers)
                except Exception:
                    _logger.exception("kvfence could not copy %d slots", len(batches))
                    for stream, transfer in transfers.items():
                        transfer.has_failed_copy = True
                        self._ring.cancel(stream)
                self._ring.release([slot_index for _, slot_index, _, _ in batches])

    def _copy_batches(
        self, batches: Sequence[tuple[int, int, int, int]], transfers: dict[int, _StagedTransfer]
    ) -> None:
        """Copy between the slots and the pages, and wait until the device has finished."""
        runs = list(self._split_runs(batches, transfers))
        if self._stream is None:
            with torch.inference_mode():
                for rows, page_ids in runs:
                    if self._is_load:
                        self._pages.index_copy_(0, page_ids, rows)
                    else:
                        torch.index_select(self._pages, 0, page_ids, out=rows)
            return
        device = self._pages.device
        # The stream context also selects its device, which a new thread does not inherit.
        with torch.inference_mode(), self._device_module.stream(self._stream):
            try:
                for transfer in transfers.values():
                    self._stream.wait_event(transfer.engine_event)
                for rows, page_ids in runs:
                    device_page_ids = page_ids.to(device, non_blocking=True)
                    if self._is_load:
                        self._pages.index_copy_(0, device_page_ids, rows.to(device, non_blocking=True))
                    else:
                        rows.copy_(self._pages.index_select(0, device_page_ids), non_blocking=True)
            finally:
                self._stream.synchronize()

    def _split_runs(
        self, batches: Sequence[tuple[int, int, int, int]], transfers: dict[int, _StagedTransfer]
    ) -> Iterator[tuple[Any, Any]]:
        """Yield tensors of adjacent rows, each with the ids of their pages."""
        page_ids = [_SKIPPED_PAGE] * (len(self._rows) + 1)
        for stream, slot_index, first_block, block_count in batches:
            first_page, page_count = first_block * self._pages_per_block, block_count * self._pages_per_block
            first_row = slot_index * self._rows_per_slot
            page_ids[first_row : first_row + page_count] = transfers[stream].page_ids[
                first_page : first_page + page_count
            ]
        start = 0
        while start < len(self._rows):
            end = min(page_ids.index(_SKIPPED_PAGE, start), start + self._max_copy_rows)
            if end > start:
                yield torch.from_numpy(self._rows[start:end]), torch.from_numpy(np.array(page_ids[start:end]))
            start = max(end, start + 1)


class StagedPages:
    """Implements `Pages` for `memory`, a flat uint8 tensor, with `ring_bytes` in each direction."""

    def __init__(
        self, client: kvfence.Client, memory: Any, layout: PageLayout, block_bytes: int, ring_bytes: int
    ) -> None:
        # Index kernels copy one element at a time, so the widest type is the fastest.
        sizes = (layout.offset, layout.page_stride, layout.layer_stride, layout.layer_bytes)
        dtype = torch.uint8 if any(size % 8 for size in sizes) else torch.int64
        pages = memory.as_strided(layout.shape, layout.strides, layout.offset).view(dtype)
        # Separate rings, so that stores to a slow node cannot delay a load.
        self._loads = _Pipeline(client, "restore", pages, block_bytes, ring_bytes)
        self._stores = _Pipeline(client, "store", pages, block_bytes, ring_bytes)

    def start_load(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """See `Pages`."""
        return self._loads.start_transfer(keys, transfer, timeout)

    def start_store(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """See `Pages`."""
        return self._stores.start_transfer(keys, transfer, timeout)

    def discard_pages(self, page_ids: Sequence[int]) -> None:
        """Do nothing: only verified blocks are copied out of a slot."""

    def close(self) -> None:
        """See `Pages`."""
        self._loads.close()
        self._stores.close()
