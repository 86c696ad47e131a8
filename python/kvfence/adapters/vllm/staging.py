"""Transfers pages in device memory through pinned host buffers.

The same code runs for every device type. It has run only on CPU tensors, where streams and events
do nothing, and never on a GPU.
"""

import logging
import queue
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import torch

import kvfence
from kvfence.adapters.vllm.messages import Transfer
from kvfence.adapters.vllm.pages import PageLayout, PendingTransfer

_logger = logging.getLogger("vllm.kvfence")

# For each direction. While one slot is copied, the others use the network.
_SLOT_COUNT = 4
_SLOT_BYTES = 32 << 20


@dataclass(frozen=True)
class _Slot:
    """A host buffer, indexed by page, layer and byte, and the stream that copies it."""

    pages: Any
    stream: Any


@dataclass(frozen=True)
class _Chunk:
    """The part of a transfer that fits one slot."""

    keys: kvfence.KeyChain
    # `None` for a page that is received but not used.
    page_ids: Sequence[int | None]
    deadline: float
    # Follows the work that the engine had queued on the device when the transfer started.
    engine_event: Any

    def get_timeout(self) -> float:
        return max(0.0, self.deadline - time.monotonic())


@dataclass(frozen=True)
class _StagedTransfer:
    chunks: list[Future[list[str]]]

    def done(self) -> bool:
        return all(chunk.done() for chunk in self.chunks)

    def wait_for_statuses(self) -> list[str]:
        return [status for chunk in self.chunks for status in chunk.result()]


class _SlotPool:
    """Runs `move_chunk` on background threads, each with a slot of its own."""

    def __init__(self, slots: Sequence[_Slot], move_chunk: Callable[[_Slot, _Chunk], list[str]]) -> None:
        self._move_chunk = move_chunk
        self._executor = ThreadPoolExecutor(len(slots), "kvfence-staging")
        self._slots: queue.SimpleQueue[_Slot] = queue.SimpleQueue()
        for slot in slots:
            self._slots.put(slot)

    def submit_chunk(self, chunk: _Chunk) -> Future[list[str]]:
        return self._executor.submit(self._run_chunk, chunk)

    def _run_chunk(self, chunk: _Chunk) -> list[str]:
        slot = self._slots.get()
        try:
            return self._move_chunk(slot, chunk)
        except Exception:
            _logger.exception("kvfence could not stage %d blocks", len(chunk.keys))
            return ["error"] * len(chunk.keys)
        finally:
            self._slots.put(slot)


class StagedPages:
    """Implements `Pages` for `memory`, a one-dimensional uint8 tensor on any device."""

    def __init__(self, client: kvfence.Client, memory: Any, layout: PageLayout, block_bytes: int) -> None:
        self._client = client
        self._pages = memory.as_strided(layout.shape, layout.strides, layout.offset)
        self._device_module = torch.get_device_module(memory.device)
        self._pages_per_block = block_bytes // layout.page_bytes
        self._blocks_per_slot = max(1, _SLOT_BYTES // block_bytes)
        slot_shape = (self._blocks_per_slot * self._pages_per_block, *layout.shape[1:])
        slots = [
            _Slot(
                torch.zeros(slot_shape, dtype=torch.uint8, device="cpu", pin_memory=not memory.is_cpu),
                self._device_module.Stream(),
            )
            for _ in range(2 * _SLOT_COUNT)
        ]
        # Separate pools, so that stores to a slow node cannot delay a load.
        self._load_pool = _SlotPool(slots[:_SLOT_COUNT], self._load_chunk)
        self._store_pool = _SlotPool(slots[_SLOT_COUNT:], self._store_chunk)

    def start_load(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """See `Pages`."""
        return self._start_transfer(self._load_pool, keys, transfer, timeout)

    def start_store(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """See `Pages`."""
        return self._start_transfer(self._store_pool, keys, transfer, timeout)

    def discard_pages(self, page_ids: Sequence[int]) -> None:
        """Do nothing: only verified blocks are copied out of a slot."""

    def _start_transfer(
        self, pool: _SlotPool, keys: kvfence.KeyChain, transfer: Transfer, timeout: float
    ) -> PendingTransfer:
        deadline = time.monotonic() + timeout
        engine_event = self._device_module.Event()
        engine_event.record()
        page_ids = [*[None] * transfer.skipped_page_count, *transfer.page_ids]
        futures = []
        for start in range(0, len(keys), self._blocks_per_slot):
            end = start + self._blocks_per_slot
            chunk_page_ids = page_ids[start * self._pages_per_block : end * self._pages_per_block]
            futures.append(pool.submit_chunk(_Chunk(keys[start:end], chunk_page_ids, deadline, engine_event)))
        return _StagedTransfer(futures)

    def _load_chunk(self, slot: _Slot, chunk: _Chunk) -> list[str]:
        outcome = self._client.restore(chunk.keys, slot.pages.numpy(), chunk.get_timeout())
        verified_page_ids = chunk.page_ids[: outcome.prefix_blocks * self._pages_per_block]
        self._copy_pages(slot, chunk.engine_event, verified_page_ids, to_device=True)
        return outcome.statuses

    def _store_chunk(self, slot: _Slot, chunk: _Chunk) -> list[str]:
        self._copy_pages(slot, chunk.engine_event, chunk.page_ids, to_device=False)
        source = slot.pages.numpy()[: len(chunk.page_ids)]
        return self._client.store(chunk.keys, source, chunk.get_timeout()).statuses

    def _copy_pages(
        self, slot: _Slot, engine_event: Any, page_ids: Sequence[int | None], *, to_device: bool
    ) -> None:
        """Copy between `slot` and `page_ids`, and wait until the device has finished."""
        with torch.inference_mode(), self._device_module.stream(slot.stream):
            engine_event.wait(slot.stream)
            try:
                for host_page, page_id in zip(slot.pages, page_ids, strict=False):
                    if page_id is None:
                        continue
                    if to_device:
                        self._pages[page_id].copy_(host_page, non_blocking=True)
                    else:
                        host_page.copy_(self._pages[page_id], non_blocking=True)
            finally:
                copy_event = self._device_module.Event()
                copy_event.record(slot.stream)
                copy_event.synchronize()
