"""Transfers pages in device memory through rings of pinned host memory.

`PageRing` runs the calls and the copies without the GIL, because regaining it from a busy engine takes
milliseconds. The code for devices has run only on CPU tensors, never on a GPU.
"""

import logging
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Literal

import torch

import kvfence
from kvfence._native import PageRing
from kvfence.adapters.common import NON_FINITE_STATUS
from kvfence.adapters.state_time import list_statuses
from kvfence.adapters.vllm.messages import Transfer
from kvfence.adapters.vllm.pages import FailedTransfer, PageLayout, PendingTransfer

_logger = logging.getLogger("vllm.kvfence")

# A slot has this size or one block.
_SLOT_BYTES = 8 << 20
_MIN_SLOT_COUNT = 4


@dataclass
class _StagedTransfer:
    ring: PageRing
    stream: int
    block_count: int
    statuses: list[str] | None = None

    def done(self) -> bool:
        return self.ring.is_done(self.stream)

    def wait_for_statuses(self) -> list[str]:
        if self.statuses is None:
            outcome, is_finite = self.ring.take_outcome(self.stream)
            if outcome is not None and is_finite:
                self.statuses = list_statuses(outcome)
            else:
                self.statuses = ["error" if is_finite else NON_FINITE_STATUS] * self.block_count
        return self.statuses


@dataclass
class _DeferredTransfer:
    """A transfer that starts once the engine's earlier work on the device has ended."""

    started: Future[PendingTransfer]

    def done(self) -> bool:
        return self.started.done() and self.started.result().done()

    def wait_for_statuses(self) -> list[str]:
        return self.started.result().wait_for_statuses()


def view_layer_span(tensors: list[Any], layout: PageLayout) -> Any:
    """Return a uint8 tensor from the first byte of the first layer to the last byte of the last.

    In vLLM's extensible cache each layer has its own storage, within one range of addresses that is only
    partly mapped. The result does not own its memory, and only the bytes of `layout` may be accessed.
    """
    first = min(tensors, key=lambda each: each.data_ptr())
    storage = torch._C._construct_storage_from_data_pointer(first.data_ptr(), first.device, layout.span_bytes)
    return torch.empty(0, dtype=torch.uint8, device=first.device).set_(storage)


def _needs_device_slot(pages: Any) -> bool:
    """Return whether the index kernels of the device of `pages` cannot access host memory."""
    return not pages.is_cpu


def _record_event(device: Any) -> Any:
    """Return an event behind the work that this thread has queued on `device`, or `None` for the CPU."""
    if device.type == "cpu":
        return None
    module = torch.get_device_module(device)
    # A blocking event lets its waiter sleep instead of spinning.
    event = module.Event(blocking=True)
    event.record(module.current_stream(device))
    return event


def _start_after_event(event: Any, start: Callable[[], PendingTransfer], block_count: int) -> PendingTransfer:
    try:
        event.synchronize()
        return start()
    except Exception:
        _logger.exception("kvfence could not start a transfer of %d blocks", block_count)
        return FailedTransfer(block_count, "error")


class _Pipeline:
    """The ring, copy stream and thread of one direction. `pages` is indexed by page, layer and word.

    The copy stream never waits for another stream, which would delay the slots of all running transfers.
    Instead, the ring gets a transfer only after that transfer's own event.
    """

    def __init__(
        self,
        client: kvfence.Client,
        operation: Literal["restore", "store"],
        pages: Any,
        block_bytes: int,
        ring_bytes: int,
        dtype: str,
    ) -> None:
        slot_bytes = max(1, _SLOT_BYTES // block_bytes) * block_bytes
        rows_per_slot = slot_bytes // pages[0].nbytes
        row_count = max(_MIN_SLOT_COUNT, ring_bytes // slot_bytes) * rows_per_slot
        rows = torch.zeros(
            (row_count, *pages.shape[1:]), dtype=pages.dtype, device="cpu", pin_memory=not pages.is_cpu
        )
        device_slot = None
        if _needs_device_slot(pages):
            device_rows = pages.new_empty((rows_per_slot, *pages.shape[1:]))
            device_slot = device_rows, pages.new_empty(rows_per_slot, dtype=torch.int64)
        self._ring = PageRing(client, operation, pages, rows, rows_per_slot, device_slot, dtype)
        self._device_module = torch.get_device_module(pages.device)
        self._stream = None if pages.is_cpu else self._device_module.Stream(pages.device)
        self._device = pages.device
        # Events of one stream complete in order, so one thread waits for all.
        self._event_waiter = ThreadPoolExecutor(1, f"kvfence-{operation}-events")
        self._thread = threading.Thread(target=self._run_copies, name=f"kvfence-{operation}", daemon=True)
        self._thread.start()

    def start_transfer(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        def submit_transfer() -> PendingTransfer:
            stream = self._ring.submit(keys, transfer.page_ids, transfer.skipped_page_count, timeout)
            return _StagedTransfer(self._ring, stream, len(keys))

        if (event := _record_event(self._device)) is None:
            return submit_transfer()
        return _DeferredTransfer(
            self._event_waiter.submit(_start_after_event, event, submit_transfer, len(keys))
        )

    def close(self) -> None:
        self._event_waiter.shutdown()
        self._ring.close()
        self._thread.join()

    def _run_copies(self) -> None:
        # The stream context also selects its device, which a new thread does not inherit.
        with torch.inference_mode(), self._device_module.stream(self._stream):
            self._ring.run_copies()


class StagedPages:
    """Implements `Pages` for `memory`, a flat uint8 tensor, with `ring_bytes` in each direction."""

    def __init__(
        self,
        client: kvfence.Client,
        memory: Any,
        layout: PageLayout,
        block_bytes: int,
        ring_bytes: int,
        dtype: str,
    ) -> None:
        # Index kernels copy one element at a time, so the widest type is the fastest.
        sizes = (layout.offset, layout.page_stride, layout.layer_stride, layout.layer_bytes)
        copy_dtype = torch.uint8 if any(size % 8 for size in sizes) else torch.int64
        pages = memory.as_strided(layout.shape, layout.strides, layout.offset).view(copy_dtype)
        # Separate rings, so that stores to a slow node cannot delay a load.
        self._loads = _Pipeline(client, "restore", pages, block_bytes, ring_bytes, dtype)
        self._stores = _Pipeline(client, "store", pages, block_bytes, ring_bytes, dtype)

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
