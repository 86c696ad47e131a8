"""Tells an engine which of its state the LMCache server can no longer store. See `chunk_times`."""

import time
from typing import Any

from kvfence.adapters.lmcache.queries import CUTOFF_QUERY_ID

# A server that restarts never answers the query that was in flight.
_QUERY_TIMEOUT_SECONDS = 10


class CutoffPoller:
    """`client` is LMCache's `RequestClient`. A wrong cutoff only delays or adds a recomputation."""

    def __init__(self, client: Any) -> None:
        self._client = client
        self._future: Any = None
        self._query_deadline = 0.0
        self._unix_milliseconds = 0

    def start_query(self) -> None:
        """Ask the server, unless a query is pending and within its timeout. This never blocks."""
        self._read_answer()
        if self._future is None or time.monotonic() > self._query_deadline:
            self._query_deadline = time.monotonic() + _QUERY_TIMEOUT_SECONDS
            self._future = self._client.query_prefetch_status(CUTOFF_QUERY_ID)

    def is_outdated(self, state_time: float) -> bool:
        """Return whether `state_time` precedes the last known cutoff."""
        self._read_answer()
        return time.monotonic() - state_time > time.time() - self._unix_milliseconds / 1000

    def _read_answer(self) -> None:
        if self._future is not None and self._future.query():
            future, self._future = self._future, None
            self._unix_milliseconds = future.result_ or self._unix_milliseconds
