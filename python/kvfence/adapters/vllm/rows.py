"""Moves rows of vLLM's host buffer to and from the cache.

A *row* holds one chunk of one KV cache group, for all workers. It is one block, or several *parts* if it
exceeds the limit of a block.
"""

import itertools
import logging
import os
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

import kvfence
from kvfence.adapters.common import STORED_STATUSES
from kvfence.adapters.state_time import list_statuses
from kvfence.adapters.vllm.messages import Adapter, derive_keys
from kvfence.adapters.vllm.pages import MAX_BLOCK_BYTES

_logger = logging.getLogger("vllm.kvfence")

# Each part ends in a random tag of its store. Two writers round differently, so parts of both could pair
# one's quantized values with the other's scales.
_TAG_BYTES = 16


@dataclass(frozen=True)
class RowFormat:
    """A row of `row_bytes` is stored as `part_count` blocks of equal size."""

    row_bytes: int
    part_count: int

    @classmethod
    def choose(cls, row_bytes: int) -> "RowFormat":
        """Return the format with the fewest parts."""
        formats = (cls(row_bytes, count) for count in itertools.count(1) if row_bytes % count == 0)
        return next(each for each in formats if each.block_bytes <= MAX_BLOCK_BYTES)

    @property
    def part_bytes(self) -> int:
        """The bytes of the row in each block."""
        return self.row_bytes // self.part_count

    @property
    def block_bytes(self) -> int:
        """The size of a block, with its tag."""
        return self.part_bytes + (_TAG_BYTES if self.part_count > 1 else 0)


@dataclass(frozen=True)
class RowCall:
    """A call on consecutive rows of one chain. `names` are vLLM's keys of those rows."""

    names: Sequence[bytes]
    handle: kvfence.Handle
    part_count: int
    # The tags of a load, indexed by row, part and byte.
    tags: Any = None

    def list_statuses(self) -> list[str]:
        """Wait for the call. Return for each row the status of its first failed part, or else of its last."""
        parts = list_statuses(self.handle.result())
        if self.part_count == 1:
            return parts
        statuses = []
        for index in range(len(self.names)):
            row = parts[index * self.part_count : (index + 1) * self.part_count]
            status = next((each for each in row if each != "hit" and each not in STORED_STATUSES), row[-1])
            if status == "hit" and self.tags is not None and (self.tags[index] != self.tags[index, 0]).any():
                status = "mixed_writers"
            statuses.append(status)
        return statuses


class RowCallSequence:
    """Calls on runs of one chain. Each starts once the one before has ended, so none takes its link."""

    def __init__(self) -> None:
        self.names: list[bytes] = []
        self._statuses: list[str] = []
        self._running_call: RowCall | None = None
        self._waiting_calls: deque[tuple[int, Callable[[], RowCall]]] = deque()

    def add_call(self, names: Sequence[bytes], start_call: Callable[[], RowCall]) -> None:
        """Append the call on the rows `names`. The first one starts at once."""
        self.names += names
        self._waiting_calls.append((len(names), start_call))
        self.done()

    def done(self) -> bool:
        """Start the next call if it is due, and return whether all have ended."""
        while not self._running_call or self._running_call.handle.done():
            if self._running_call:
                self._statuses += self._running_call.list_statuses()
                self._running_call = None
            if not self._waiting_calls:
                return True
            row_count, start_call = self._waiting_calls.popleft()
            try:
                self._running_call = start_call()
            except Exception:
                _logger.exception("kvfence could not start a transfer of %d chunks", row_count)
                self._statuses += ["error"] * row_count
        return False

    def list_statuses(self) -> list[str]:
        """Wait for all calls. Return the status of each row."""
        while not self.done():
            assert self._running_call
            self._running_call.handle.result()
        return self._statuses


class RowClient:
    """Starts calls on the rows of `buffer`. Timeouts are in seconds."""

    def __init__(
        self, client: kvfence.Client, identity: kvfence.Identity, row_format: RowFormat, buffer: memoryview
    ) -> None:
        self._client = client
        self._identity = identity
        self._format = row_format
        self._buffer = buffer

    def derive_chain(
        self, names: Sequence[bytes], adapter: Adapter | None, *, is_ordered: bool
    ) -> kvfence.KeyChain:
        """Return the keys of all parts. `is_ordered` states that `names[i]` is chunk `i` of one request."""
        suffixes = [index.to_bytes(4) for index in range(self._format.part_count)]
        hashes = [name + suffix for name in names for suffix in suffixes]
        return derive_keys(self._identity, hashes, adapter, from_first_block=is_ordered)

    def select_keys(self, chain: kvfence.KeyChain, first_index: int, row_count: int) -> kvfence.KeyChain:
        """Return the keys of `row_count` rows of `chain`, from row `first_index` on."""
        part_count = self._format.part_count
        return chain[first_index * part_count : (first_index + row_count) * part_count]

    def start_lookup(
        self,
        chain: kvfence.KeyChain,
        names: Sequence[bytes],
        timeout: float,
        mode: Literal["unreported", "recheck"] = "unreported",
    ) -> RowCall:
        """Look up every row of `chain`: vLLM may have the rows before a hole, or not need them."""
        handle = self._client.submit_lookup(chain, timeout, allow_holes=True, mode=mode)
        return RowCall(names, handle, self._format.part_count)

    def report_request(self, loaded_block_count: int, computed_tokens: int, missed_row_count: int) -> None:
        """Count the tokens of the loaded blocks, and the missed rows that follow `computed_tokens`."""
        identity, part_count = self._identity, self._format.part_count
        self._client.report_served_tokens(identity, loaded_block_count * identity.block_tokens)
        position = computed_tokens // identity.block_tokens * part_count
        self._client.report_misses(identity, missed_row_count * part_count, position=position)

    def start_transfer(
        self,
        chain: kvfence.KeyChain,
        first_index: int,
        names: Sequence[bytes],
        row_ids: Sequence[int],
        timeout: float,
        *,
        is_load: bool,
    ) -> RowCall:
        """Load or store the rows `row_ids` as the chunks of `chain` from `first_index` on."""
        part_count, row_bytes = self._format.part_count, self._format.row_bytes
        keys = self.select_keys(chain, first_index, len(names))
        if part_count == 1:
            segments, tags = kvfence.Regions([self._buffer]).select_pages(row_ids, row_bytes), None
        else:
            segments, tags = self._select_tagged_parts(row_ids)
        if is_load:
            return RowCall(names, self._client.submit_restore(keys, segments, timeout), part_count, tags)
        return RowCall(names, self._client.submit_store(keys, segments, timeout), part_count)

    def _select_tagged_parts(self, row_ids: Sequence[int]) -> tuple[kvfence.Segments, NDArray[np.uint8]]:
        """Return the parts of the rows `row_ids`, each followed by a copy of a new tag, and the copies."""
        part_count, part_bytes = self._format.part_count, self._format.part_bytes
        row_offsets = np.array(row_ids, np.int64) * self._format.row_bytes
        offsets = (row_offsets[:, None] + np.arange(part_count) * part_bytes).ravel()
        lengths = np.full_like(offsets, part_bytes)
        tags = np.tile(np.frombuffer(os.urandom(_TAG_BYTES), np.uint8), (len(row_ids), part_count, 1))
        segments = kvfence.Regions([self._buffer, tags]).select_ranges(
            np.column_stack([offsets, np.arange(len(offsets)) * _TAG_BYTES]).ravel(),
            np.column_stack([lengths, np.full_like(lengths, _TAG_BYTES)]).ravel(),
            np.tile([0, 1], len(offsets)),
        )
        return segments, tags
