"""The KV events of the tier: tells a router which chunks the cache has, and which it has lost.

No node reports an eviction, so each announced chunk is rechecked in turn. A recheck is no use of a block.
"""

import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from vllm.v1.kv_offload.base import Locality, Medium, OffloadingEvent

import kvfence
from kvfence.adapters.vllm.rows import RowCall, RowClient

# vLLM keeps the tokens of each announced chunk. Beyond this count, the oldest runs are withdrawn.
_MAX_ROW_COUNT = 4096
# With these, a busy engine rechecks each announced row within 16 s.
_RECHECK_INTERVAL_SECONDS = 0.25
_RECHECK_ROW_COUNT = 64


@dataclass(eq=False)
class _Run:
    """Consecutive rows of one chain. `announced_names` are those that have not been withdrawn."""

    keys: kvfence.KeyChain
    names: Sequence[bytes]
    announced_names: set[bytes]


class Announcements:
    """Each announced name is in exactly one run, and each `BlockStored` event gets one `BlockRemoved`."""

    def __init__(self, rows: RowClient, timeout: float) -> None:
        self._rows, self._timeout = rows, timeout
        # An ordered set, from the oldest announcement.
        self._runs: dict[_Run, None] = {}
        self._names: set[bytes] = set()
        self._unchecked_runs: deque[_Run] = deque()
        self._rechecks: list[tuple[_Run, RowCall]] = []
        self._next_recheck_time = 0.0
        self._events: list[OffloadingEvent] = []

    def is_announced(self, name: bytes) -> bool:
        """Return whether a router's index has the chunk `name`."""
        return name in self._names

    def announce_run(self, keys: kvfence.KeyChain, names: Sequence[bytes], context: Any) -> None:
        """Announce the chunks `names`, none of which is announced, of the request with the `ReqContext`."""
        self._runs[_Run(keys, names, set(names))] = None
        self._names.update(names)
        positions = [context.get_offload_key_position(name) for name in names]
        self._add_event(
            names, removed=False, removal_expected=True, req_id=context.req_id, positions=positions
        )
        while len(self._names) > _MAX_ROW_COUNT and len(self._runs) > 1:
            oldest = next(iter(self._runs))
            self._withdraw_names(oldest, oldest.names)

    def withdraw_all(self) -> None:
        """Call it when the engine can no longer load."""
        for run in list(self._runs):
            self._withdraw_names(run, run.names)

    def take_events(self) -> list[OffloadingEvent]:
        """Advance the rechecks, and return the events since the previous call."""
        if all(call.handle.done() for _, call in self._rechecks):
            for run, call in self._rechecks:
                results = zip(run.names, call.list_statuses(), strict=True)
                self._withdraw_names(run, [name for name, status in results if status != "hit"])
            self._rechecks = []
            if (now := time.monotonic()) >= self._next_recheck_time:
                self._next_recheck_time = now + _RECHECK_INTERVAL_SECONDS
                self._start_rechecks()
        events, self._events = self._events, []
        return events

    def _start_rechecks(self) -> None:
        if not self._unchecked_runs:
            self._unchecked_runs.extend(self._runs)
        row_count = 0
        while self._unchecked_runs and row_count < _RECHECK_ROW_COUNT:
            if (run := self._unchecked_runs.popleft()).announced_names:
                call = self._rows.start_lookup(run.keys, run.names, self._timeout, mode="recheck")
                self._rechecks.append((run, call))
                row_count += len(run.names)

    def _withdraw_names(self, run: _Run, names: Sequence[bytes]) -> None:
        if names := [name for name in names if name in run.announced_names]:
            run.announced_names.difference_update(names)
            self._names.difference_update(names)
            self._add_event(names, removed=True)
            if not run.announced_names:
                del self._runs[run]

    def _add_event(self, names: Sequence[bytes], **fields: Any) -> None:
        self._events.append(OffloadingEvent(list(names), Medium.STORAGE, locality=Locality.REMOTE, **fields))
