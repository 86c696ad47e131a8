"""Gives the read locks of a lookup an owner and a lease, which the engine's heartbeat renews.

LMCache's locks are anonymous counts. It keeps those of a stopped engine until their TTL, and a load or
release by a request without a lock takes that of another reader, whose memory can then be freed.
"""

import functools
import json
import secrets
import threading
import time
from collections import Counter
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from typing import Any

from lmcache.v1.distributed.storage_manager import StorageManager
from lmcache.v1.multiprocess.engine_context import MPCacheServerContext
from lmcache.v1.multiprocess.modules.lmcache_driven_transfer import LMCacheDrivenTransferModule
from lmcache.v1.multiprocess.modules.lookup import LookupModule

LEASE_OPTION = "lmcache.kvfence.lease_seconds"
"""In the `request_configs` of a lookup, a release and a load. An earlier release's connector omits it."""

# LMCache has no such message, so it is a request id. The duration and the request ids follow as JSON.
_RENEWAL_PREFIX = "kvfence: leases "
# A caller can choose the prefix of a request id, but vLLM appends random hexadecimal digits to it.
_RENEWAL_SUFFIX = "]]"
_LEASE_HEARTBEAT_COUNT = 3
_SHUTDOWN_TIMEOUT_SECONDS = 1
_SCAN_INTERVAL_SECONDS = 0.1
# A load must end before LMCache's TTL resets the count of its locks.
_USABLE_TTL_FRACTION = 0.9

_releasing_request_id: ContextVar[str | None] = ContextVar("releasing_request_id", default=None)


class LeaseHolder:
    """The engine's part, for the scheduler's `adapter`. It also renews the current `loading_request_ids`."""

    def __init__(self, adapter: Any, loading_request_ids: set[str]) -> None:
        self._adapter, self._loading_request_ids = adapter, loading_request_ids
        (self._client,) = adapter.req_clients.values()
        self.lease_seconds: float = _LEASE_HEARTBEAT_COUNT * adapter._heartbeat_interval
        # The requests whose release the server has not confirmed. Their leases are not renewed.
        self._releasing_request_ids: set[str] = set()
        create_key, send_ping = adapter._create_key, self._client.ping
        send_release = self._client.free_lookup_locks

        def create_leased_key(*arguments: Any, **keywords: Any) -> Any:
            key = create_key(*arguments, **keywords)
            return replace(
                key, request_configs=(key.request_configs or {}) | {LEASE_OPTION: self.lease_seconds}
            )

        def renew_and_ping(instance_id: int | None) -> Any:
            self._send_renewal(self.lease_seconds)
            return send_ping(instance_id)

        def track_release(key: Any, *arguments: Any, **keywords: Any) -> Any:
            self._releasing_request_ids.add(key.request_id)
            future = send_release(key, *arguments, **keywords)
            future.add_done_callback(lambda _: self._releasing_request_ids.discard(key.request_id))
            return future

        adapter._create_key, self._client.ping = create_leased_key, renew_and_ping
        self._client.free_lookup_locks = track_release

    def end_leases(self) -> None:
        """Make the server release the locks now. Call it before the client is closed."""
        # A release fails without an answer if it arrives after the model's last worker has unregistered.
        if future := self._send_renewal(0, *self._releasing_request_ids):
            future.wait(_SHUTDOWN_TIMEOUT_SECONDS)

    def _send_renewal(self, lease_seconds: float, *extra_request_ids: str) -> Any:
        # A request enters the second collection before it leaves the first.
        if request_ids := [*self._adapter._lookups, *self._loading_request_ids, *extra_request_ids]:
            return self._client.query_prefetch_status(
                _RENEWAL_PREFIX + json.dumps([lease_seconds, request_ids])
            )
        return None


@dataclass
class _Lease:
    lookup_module: Any
    # The locks that a lookup takes on each hit.
    reader_count: int
    # Both are values of `time.monotonic()`. After the second, LMCache may have reset the locks' counts.
    expiry_time: float = 0
    ttl_deadline: float = 0
    # By `ObjectKey`: the locks that no load or release has taken, and the id of their L1.
    lock_counts: Counter[Any] = field(default_factory=Counter)
    l1_ids: dict[Any, int] = field(default_factory=dict)


class _LeaseTable:
    """The server's part. Each lock leaves the table once, and whoever takes it releases it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._leases: dict[str, _Lease] = {}
        self._next_scan_time = 0.0

    def start_lookup(self, lookup_module: Any, key: Any) -> None:
        ttl = min(each.config.read_ttl_seconds for each in lookup_module.context.storage_manager._l1_managers)
        with self._lock:
            lease = self._leases.setdefault(key.request_id, _Lease(lookup_module, key.num_kv_readers))
            lease.expiry_time = time.monotonic() + key.request_configs[LEASE_OPTION]
            if not lease.lock_counts.total() or time.monotonic() >= lease.ttl_deadline:
                lease.lock_counts.clear()
                lease.ttl_deadline = time.monotonic() + _USABLE_TTL_FRACTION * ttl

    def add_locks(self, request_id: str, l1_ids: dict[Any, int]) -> None:
        with self._lock:
            if lease := self._leases.get(request_id):
                for key, l1_id in l1_ids.items():
                    previous_count = lease.lock_counts[key] if lease.l1_ids.get(key) == l1_id else 0
                    lease.lock_counts[key], lease.l1_ids[key] = previous_count + lease.reader_count, l1_id

    def take_locks(self, request_id: str, keys: list[Any], lock_count: int) -> list[Any]:
        """Remove `lock_count` locks on each of `keys` that has so many, and return those keys."""
        taken_keys = []
        with self._lock:
            lease = self._leases.get(request_id)
            if lease and time.monotonic() < lease.ttl_deadline:
                for key in keys:
                    if lease.lock_counts[key] >= lock_count:
                        lease.lock_counts[key] -= lock_count
                        taken_keys.append(key)
        return taken_keys

    def renew_leases(self, lease_seconds: float, request_ids: list[str]) -> None:
        with self._lock:
            for request_id in self._leases.keys() & request_ids:
                self._leases[request_id].expiry_time = time.monotonic() + lease_seconds
            self._next_scan_time = 0
        self.release_expired_locks()

    def release_expired_locks(self) -> None:
        with self._lock:
            if (now := time.monotonic()) < self._next_scan_time:
                return
            self._next_scan_time = now + _SCAN_INTERVAL_SECONDS
            expired = [(name, lease) for name, lease in self._leases.items() if lease.expiry_time <= now]
        for request_id, lease in expired:
            self._release_locks(request_id, lease)

    def _release_locks(self, request_id: str, lease: _Lease) -> None:
        module = lease.lookup_module
        if request_id in module._prefetch_jobs:
            # The engine has not fetched the result, which lists the locks.
            module.query_prefetch_status(request_id)
        with self._lock:
            if (
                self._leases.get(request_id) is not lease
                or time.monotonic() < lease.expiry_time
                or request_id in module._prefetch_jobs
            ):
                return
            del self._leases[request_id]
        while (keys := list(+lease.lock_counts)) and time.monotonic() < lease.ttl_deadline:
            module.context.storage_manager.finish_read_prefetched(keys, l1_owners=lease.l1_ids)
            lease.lock_counts.subtract(keys)


@functools.cache
def install_lock_leases() -> None:
    """Wrap the methods of this server that take, use or release the locks of a lookup."""
    table = _LeaseTable()
    _wrap_lookups(table)
    _wrap_transfers(table)
    _wrap_releases(table)


def _is_leased(key: Any) -> bool:
    # An earlier release's connector passes on a caller's options.
    return isinstance((key.request_configs or {}).get(LEASE_OPTION), int | float)


def _wrap_lookups(table: _LeaseTable) -> None:
    lookup, query_status = LookupModule.lookup, LookupModule.query_prefetch_status
    query_result = StorageManager.query_prefetch_status

    # LMCache registers a handler by its attributes and its signature.
    @functools.wraps(lookup)
    def start_lookup(module: Any, key: Any, tp_size: int) -> Any:
        table.release_expired_locks()
        if _is_leased(key):
            table.start_lookup(module, key)
        return lookup(module, key, tp_size)

    @functools.wraps(query_status)
    def answer_query(module: Any, request_id: str) -> Any:
        if not (request_id.startswith(_RENEWAL_PREFIX) and request_id.endswith(_RENEWAL_SUFFIX)):
            return query_status(module, request_id)
        table.renew_leases(*json.loads(request_id.removeprefix(_RENEWAL_PREFIX)))
        return 0

    def record_result(manager: Any, handle: Any) -> Any:
        result = query_result(manager, handle)
        if result is not None and result.l1_owners:
            table.add_locks(handle.external_request_id, result.l1_owners)
        return result

    LookupModule.lookup, LookupModule.query_prefetch_status = start_lookup, answer_query
    StorageManager.query_prefetch_status = record_result


def _wrap_transfers(table: _LeaseTable) -> None:
    resolve_keys = MPCacheServerContext.resolve_obj_keys

    def resolve_locked_keys(context: Any, key: Any, *arguments: Any, **keywords: Any) -> Any:
        table.release_expired_locks()
        groups = resolve_keys(context, key, *arguments, **keywords)
        if not _is_leased(key):
            return groups
        # LMCache releases one lock on each key of a load, also if the load fails.
        locked_keys = set(table.take_locks(key.request_id, [each for group in groups for each in group], 1))
        return [
            [
                each if each in locked_keys else _create_absent_key(context, key.request_id, each)
                for each in group
            ]
            for group in groups
        ]

    MPCacheServerContext.resolve_obj_keys = resolve_locked_keys


def _create_absent_key(context: Any, request_id: str, key: Any) -> Any:
    """Return a key whose load fails, so that the engine computes the chunk."""
    key = replace(key, chunk_hash=secrets.token_bytes(32))
    # With several L1s, LMCache raises for a key without an owner, and never answers.
    l1_id = context.storage_manager._l1_managers[0].l1_manager_id
    context.session_manager.get_or_create(request_id)._prefetch_owners[key] = l1_id
    return key


def _wrap_releases(table: _LeaseTable) -> None:
    finish_read = StorageManager.finish_read_prefetched

    def release_own_locks(manager: Any, keys: list[Any], read_locks: int = 1, l1_owners: Any = None) -> Any:
        if (request_id := _releasing_request_id.get()) is not None:
            keys = table.take_locks(request_id, keys, read_locks)
        return finish_read(manager, keys, read_locks, l1_owners)

    StorageManager.finish_read_prefetched = release_own_locks
    _attribute_releases(LookupModule, "free_lookup_locks")
    _attribute_releases(LMCacheDrivenTransferModule, "_release_failed_retrieve_locks")


def _attribute_releases(module_class: type, method_name: str) -> None:
    release_locks = getattr(module_class, method_name)

    @functools.wraps(release_locks)
    def release_for_request(module: Any, key: Any, *arguments: Any, **keywords: Any) -> Any:
        token = _releasing_request_id.set(key.request_id if _is_leased(key) else None)
        try:
            return release_locks(module, key, *arguments, **keywords)
        finally:
            _releasing_request_id.reset(token)

    setattr(module_class, method_name, release_for_request)
