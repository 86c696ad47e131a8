"""Locates pages in vLLM's KV memory, and transfers host memory without a copy.

A block holds its pages in token order, and each page holds its layers in address order. The bytes
of one layer are opaque: attention kernels pack them in their own ways.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Protocol, Self

import numpy as np
from numpy.typing import NDArray

import kvfence
from kvfence._native import is_finite
from kvfence.adapters.common import NON_FINITE_STATUS
from kvfence.adapters.state_time import list_statuses
from kvfence.adapters.vllm.messages import Transfer

DEFAULT_BLOCK_TOKENS = 256
MAX_BLOCK_BYTES = 64 << 20


@dataclass(frozen=True)
class PageLayout:
    """Layer `l` of page `p` has `layer_bytes` bytes at `offset + p * page_stride + l * layer_stride`."""

    offset: int
    page_count: int
    page_stride: int
    layer_count: int
    layer_stride: int
    layer_bytes: int

    @property
    def page_bytes(self) -> int:
        """The bytes of one page in all layers."""
        return self.layer_count * self.layer_bytes

    @property
    def span_bytes(self) -> int:
        """The distance from the first byte of the first page to the end of the last page's last layer."""
        last_start = (self.page_count - 1) * self.page_stride + (self.layer_count - 1) * self.layer_stride
        return last_start + self.layer_bytes

    @property
    def shape(self) -> tuple[int, int, int]:
        """The shape of a byte array that is indexed by page, layer and byte."""
        return self.page_count, self.layer_count, self.layer_bytes

    @property
    def strides(self) -> tuple[int, int, int]:
        """The strides that go with `shape`."""
        return self.page_stride, self.layer_stride, 1

    @classmethod
    def from_tensors(cls, tensors: Sequence[Any], page_count: int, layer_bytes: int) -> Self:
        """Describe vLLM's per-layer tensors, or raise `ValueError` if this class cannot.

        Their first dimension counts kernel pages, of which a page may have several. Offsets are relative to
        the lowest address of a layer.
        """
        first = tensors[0]
        if len({(each.device, each.shape, each.stride()) for each in tensors}) != 1:
            raise ValueError("the layers' KV tensors differ in device, shape or strides")
        item_bytes = first.element_size()
        dense_items = 1
        for stride, size in sorted(zip(first.stride()[1:], first.shape[1:], strict=True)):
            if size > 1 and stride != dense_items:
                raise ValueError(
                    f"a page is not contiguous in KV tensors of shape {tuple(first.shape)} and strides "
                    f"{first.stride()}: set VLLM_KV_CACHE_LAYOUT to LBHNC or LBNHC"
                )
            dense_items *= size
        split_count, remainder = divmod(first.shape[0], page_count)
        is_split_contiguous = split_count == 1 or first.stride()[0] == dense_items
        if remainder or not is_split_contiguous or split_count * dense_items * item_bytes != layer_bytes:
            raise ValueError(
                f"KV tensors of shape {tuple(first.shape)} and strides {first.stride()} do not consist of "
                f"{page_count} contiguous pages of {layer_bytes} bytes"
            )
        # Layers that share their KV state have the same offset.
        addresses = sorted({each.data_ptr() for each in tensors})
        layer_strides = set(np.diff(addresses).tolist()) or {layer_bytes}
        if len(layer_strides) != 1:
            raise ValueError(
                f"the layers' KV tensors are {sorted(layer_strides)} bytes apart, expected one distance: "
                "pass --no-enable-extensible-kv-cache, or use KvfenceOffloadingConnector"
            )
        page_stride = split_count * first.stride()[0] * item_bytes
        return cls(0, page_count, page_stride, len(addresses), layer_strides.pop(), layer_bytes)


def choose_pages_per_block(block_tokens: int | None, page_tokens: int, page_bytes: int) -> int:
    """Return the pages of `block_tokens`. The default is halved until a block fits or has one page."""
    if block_tokens is None:
        page_count = math.ceil(DEFAULT_BLOCK_TOKENS / page_tokens)
        while page_count > max(MAX_BLOCK_BYTES // page_bytes, 1):
            page_count //= 2
        return page_count
    if block_tokens % page_tokens:
        raise ValueError(f"block_tokens is {block_tokens}, expected a multiple of block_size {page_tokens}")
    return block_tokens // page_tokens


class PendingTransfer(Protocol):
    """A load or store that has started."""

    def done(self) -> bool:
        """Return whether the pages are no longer accessed."""

    def wait_for_statuses(self) -> list[str]:
        """Wait until the transfer ends, and return the status of each block."""


class Pages(Protocol):
    """Moves blocks between the cache and the engine's pages. Timeouts are in seconds."""

    def start_load(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """Start to fill `transfer.page_ids`."""

    def start_store(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """Start to store `transfer.page_ids`, which must not change until the transfer is done."""

    def discard_pages(self, page_ids: Sequence[int]) -> None:
        """Remove any unverified bytes that a failed load left in `page_ids`."""

    def close(self) -> None:
        """Stop any threads, after the transfers have ended."""


@dataclass(frozen=True)
class FailedTransfer:
    """A transfer that did not start."""

    block_count: int
    status: str

    def done(self) -> bool:
        """See `PendingTransfer`."""
        return True

    def wait_for_statuses(self) -> list[str]:
        """See `PendingTransfer`."""
        return [self.status] * self.block_count


@dataclass(frozen=True)
class _DirectTransfer:
    handle: kvfence.Handle

    def done(self) -> bool:
        return self.handle.done()

    def wait_for_statuses(self) -> list[str]:
        return list_statuses(self.handle.result())


class DirectPages:
    """Pages in host memory, which the client reads and writes as segments."""

    def __init__(
        self, client: kvfence.Client, memory: NDArray[np.uint8], layout: PageLayout, dtype: str
    ) -> None:
        self._dtype = dtype
        self._client = client
        self._memory = memory
        self._layout = layout
        self._pages = np.ndarray(layout.shape, np.uint8, memory.data, layout.offset, layout.strides)
        is_page_contiguous = layout.layer_stride == layout.layer_bytes
        self._segment_bytes = layout.page_bytes if is_page_contiguous else layout.layer_bytes
        segment_count = layout.page_bytes // self._segment_bytes
        self._segment_offsets = layout.offset + np.arange(segment_count) * layout.layer_stride

    def start_load(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """See `Pages`."""
        return _DirectTransfer(self._client.submit_restore(keys, self._select_segments(transfer), timeout))

    def start_store(self, keys: kvfence.KeyChain, transfer: Transfer, timeout: float) -> PendingTransfer:
        """See `Pages`."""
        segments = self._select_segments(transfer)
        if not is_finite(segments, self._dtype):
            return FailedTransfer(len(keys), NON_FINITE_STATUS)
        return _DirectTransfer(self._client.submit_store(keys, segments, timeout))

    def discard_pages(self, page_ids: Sequence[int]) -> None:
        """Zero the pages. Torn bytes can form a NaN, which survives a kernel's multiplication by a mask."""
        self._pages[list(page_ids)] = 0

    def close(self) -> None:
        """Do nothing: there is no thread."""

    def _select_segments(self, transfer: Transfer) -> kvfence.Segments:
        page_offsets = np.array(transfer.page_ids, np.int64) * self._layout.page_stride
        offsets = (page_offsets[:, None] + self._segment_offsets).ravel()
        lengths = np.full_like(offsets, self._segment_bytes)
        if not transfer.skipped_page_count:
            return kvfence.Regions([self._memory]).select_ranges(offsets, lengths)
        # The checksum covers the whole block, so the skipped pages are received into scratch memory.
        scratch = np.empty(transfer.skipped_page_count * self._layout.page_bytes, np.uint8)
        return kvfence.Regions([self._memory, scratch]).select_ranges(
            np.append(0, offsets), np.append(scratch.size, lengths), np.append(1, np.zeros_like(offsets))
        )
