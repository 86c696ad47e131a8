"""Detects a restart of the LMCache server, and ends the waits for answers that it has lost.

LMCache's client reconnects without an error, and waits `mq_timeout` for each lost answer in turn.
"""

import functools
import math
import secrets
import threading
import time
from collections.abc import Callable
from typing import Any

from kvfence.adapters.lmcache.queries import SERVER_QUERY_ID, install_query
from kvfence.adapters.lmcache.retransmission import MIN_SERVER_ID

# A step waits for these. It need not: the worker itself copies the pages, or `pins` keeps them allocated.
_STEP_METHODS = (
    *("prepare_store", "commit_store", "prepare_retrieve", "commit_retrieve"),
    *("store", "query_prefetch_status"),
)
# The heartbeat thread waits for these during a recovery, so it sends no ping meanwhile.
_RECOVERY_METHODS = (
    *("get_chunk_size", "negotiate_chunk_size"),
    *("register_kv_cache", "register_kv_cache_engine_driven_context"),
)
_HEALTH_POLL_INTERVAL_SECONDS = 0.05


@functools.cache
def install_server_id() -> int:
    """The server's part: it lets a worker tell a restart from a pause. Return the id."""
    server_id = MIN_SERVER_ID + secrets.randbits(48)
    install_query(SERVER_QUERY_ID, lambda: server_id)
    return server_id


class ServerMonitor:
    """Wraps the methods of `client`, the `RequestClient` of LMCache's worker or scheduler `adapter`."""

    def __init__(self, adapter: Any, client: Any, on_restart: Callable[[], None] = lambda: None) -> None:
        self._adapter = adapter
        self._on_restart = on_restart
        self._send_ping, self._query_status = client.ping, client.query_prefetch_status
        self.server_id = self.query_server_id(adapter._mq_timeout)
        client.ping = self._send_checked_ping
        for name in _STEP_METHODS:
            self._limit_waits(client, name, self._has_heartbeat_failed, _HEALTH_POLL_INTERVAL_SECONDS)
        for name in _RECOVERY_METHODS:
            self._limit_waits(client, name, self._has_server_restarted, adapter._heartbeat_interval)

    def query_server_id(self, timeout: float) -> int | None:
        """Return the id of the server's process, or `None` after `timeout` seconds."""
        future = self._query_status(SERVER_QUERY_ID)
        return future.result_ if future.wait(timeout) else None

    def _send_checked_ping(self, instance_id: int | None) -> Any:
        """Fail one heartbeat after a restart, which starts the recovery. A new server answers every ping."""
        future = self._send_ping(instance_id)
        if (server_id := self.query_server_id(self._adapter._heartbeat_interval)) is None:
            raise ConnectionError("the LMCache server did not send its id within heartbeat_interval")
        previous_id, self.server_id = self.server_id, server_id
        if server_id != previous_id:
            self._on_restart()
            if self._adapter.is_healthy:
                raise ConnectionError(f"the LMCache server id is {server_id}; expected {previous_id}")
        return future

    def _has_heartbeat_failed(self, server_id: int | None) -> bool:
        return not self._adapter.is_healthy or server_id != self.server_id

    def _has_server_restarted(self, server_id: int | None) -> bool:
        # A server answers no query during a slow registration.
        return self.query_server_id(self._adapter._heartbeat_interval) not in (None, server_id)

    def _limit_waits(
        self, client: Any, method_name: str, is_lost: Callable[[int | None], bool], poll_interval: float
    ) -> None:
        """Make a wait for the method's future time out once `is_lost` holds for the call's server id."""
        send_request = getattr(client, method_name)

        def send_limited_request(*arguments: Any, **keywords: Any) -> Any:
            is_answer_lost = functools.partial(is_lost, self.server_id)
            future = send_request(*arguments, **keywords)
            # A reference to the future itself would be a cycle, which keeps a load's bytes allocated.
            future.wait = functools.partial(_wait_for_answer, future.is_done_, is_answer_lost, poll_interval)
            return future

        setattr(client, method_name, send_limited_request)


def _wait_for_answer(
    event: threading.Event, is_lost: Callable[[], bool], poll_interval: float, timeout: float | None = None
) -> bool:
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    while not event.is_set() and time.monotonic() < deadline and not is_lost():
        event.wait(min(poll_interval, deadline - time.monotonic()))
    return event.is_set()
