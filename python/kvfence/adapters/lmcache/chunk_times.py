"""The state time of the chunks in an LMCache server.

An engine states the time of a request's own pages, but cannot know that of the chunks that it loaded from L1.
A new chunk is therefore as old as the oldest chunk that any engine has loaded since that time.
"""

import bisect
import functools
import secrets
import threading
import time
import weakref
from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import replace
from typing import Any

from lmcache.v1.distributed.key_codec import encode_storage_key
from lmcache.v1.distributed.l1_manager.base import BaseL1Manager
from lmcache.v1.distributed.storage_manager import StorageManager
from lmcache.v1.multiprocess.engine_context import MPCacheServerContext

from kvfence.adapters.lmcache.queries import CUTOFF_QUERY_ID, install_query
from kvfence.adapters.state_time import PortableTime

STATE_TIME_OPTION = "lmcache.kvfence.state_time"
"""In the `request_configs` of a store: the fields of a `PortableTime`."""
LOAD_OPTION = "lmcache.kvfence.is_load"

_MAX_CHUNK_COUNT = 1 << 18
_MAX_LOAD_COUNT = 1 << 12


class ChunkTimes:
    """State times by LMCache's key string. An unknown chunk is as old as this object.

    The cluster accepts state from the *cutoff* on. L1 and the engines discard the state from before it.
    """

    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._lock = threading.Lock()
        self._times: OrderedDict[str, float] = OrderedDict()
        # Pairs of a load's time and its state time. Both increase. The first stands for earlier servers.
        self._loads = [(self._start_time, 0.0)]
        self._cutoff_time = 0.0
        self.cutoff_unix_milliseconds = 0

    def get_time(self, names: Iterable[str]) -> float:
        """Return the earliest state time of `names`."""
        with self._lock:
            return min((self._times.get(each, self._start_time) for each in names), default=time.monotonic())

    def set_time(self, names: Iterable[str], state_time: float) -> None:
        """Record new content for `names`. L1 can keep any copy of a key, so the earliest time applies."""
        with self._lock:
            for name in names:
                self._times[name] = min(state_time, self._times.get(name, state_time))
                self._times.move_to_end(name)
            while len(self._times) > _MAX_CHUNK_COUNT:
                self._times.popitem(last=False)

    def reset_time(self, names: Iterable[str]) -> None:
        """Record that L1 has no content for `names`."""
        with self._lock:
            for name in names:
                self._times.pop(name, None)

    def record_load(self, names: Iterable[str]) -> None:
        """Record that an engine loads `names` from L1."""
        state_time = self.get_time(names)
        with self._lock:
            while self._loads and self._loads[-1][1] >= state_time:
                self._loads.pop()
            self._loads.append((time.monotonic(), state_time))
            if len(self._loads) > _MAX_LOAD_COUNT:
                self._loads[:2] = [(self._loads[1][0], self._loads[0][1])]

    def record_store(self, names: Iterable[str], engine_time: PortableTime | None) -> None:
        """Record that an engine writes `names` to L1. The connector of an earlier release states no time."""
        state_time = engine_time.to_state_time() if engine_time else time.monotonic()
        with self._lock:
            index = bisect.bisect_left(self._loads, (state_time, 0.0))
            state_time = min([state_time, *(each for _, each in self._loads[index : index + 1])])
        self.set_time(names, state_time)

    def advance_cutoff(self, state_time: float) -> None:
        """Call it when the cluster has refused earlier state, and accepts that of `state_time`."""
        if state_time > self._cutoff_time:
            unix_time = time.time() - (time.monotonic() - state_time)
            self._cutoff_time, self.cutoff_unix_milliseconds = state_time, int(unix_time * 1000)

    def delete_outdated_chunks(self, manager: Any, keys: list[Any]) -> set[Any]:
        """Delete the `ObjectKey`s in `keys` that precede the cutoff from L1, and return the locked ones."""
        if not self._cutoff_time:
            return set()
        keys = [key for key in keys if self.get_time([encode_storage_key(key)]) < self._cutoff_time]
        _, locked_count = manager.delete_l1_keys(keys)
        return {key for key in keys if manager.delete_l1_keys([key])[1]} if locked_count else set()


def _mask_keys(group: Any, masked_keys: set[Any]) -> Any:
    """Return a lookup's `group` with random hashes for `masked_keys`, so that those keys miss."""
    keys = [
        replace(key, chunk_hash=secrets.token_bytes(32)) if key in masked_keys else key for key in group.keys
    ]
    return replace(group, keys=keys)


def _install_time_reset(times: ChunkTimes) -> None:
    """Reset a key's time when its only copy is reserved. A store and each prefetch stage their own copies."""
    reserve_write, reservation_lock = BaseL1Manager.reserve_write, threading.Lock()
    managers: weakref.WeakSet[Any] = weakref.WeakSet()

    def reserve_copies(manager: Any, keys: list[Any], *arguments: Any, **keywords: Any) -> Any:
        with reservation_lock:
            managers.add(manager)
            new_keys = keys
            for each in managers:
                with each._lock:
                    new_keys = [key for key in new_keys if not (key in each._objects or key in each._staging)]
            times.reset_time(map(encode_storage_key, new_keys))
            return reserve_write(manager, keys, *arguments, **keywords)

    BaseL1Manager.reserve_write = reserve_copies


@functools.cache
def install_chunk_times() -> ChunkTimes:
    """Wrap the methods by which engines use L1. All plugins of a server share the result, as they do L1."""
    times = ChunkTimes()
    _install_time_reset(times)
    reserve_write, submit_prefetch = StorageManager.reserve_write, StorageManager.submit_prefetch_task
    resolve_keys = MPCacheServerContext.resolve_obj_keys

    def reserve_chunks(manager: Any, keys: list[Any], *arguments: Any, **keywords: Any) -> Any:
        times.delete_outdated_chunks(manager, keys)
        chunks = reserve_write(manager, keys, *arguments, **keywords)
        if chunks:
            fields = keys[0].extra_attributes.get(STATE_TIME_OPTION)
            times.record_store(map(encode_storage_key, chunks), fields and PortableTime(*fields))
        return chunks

    def prefetch_chunks(manager: Any, spec: Any, *arguments: Any, **keywords: Any) -> Any:
        keys = [key for group in spec.key_groups for key in group.keys]
        if locked_keys := times.delete_outdated_chunks(manager, keys):
            # A hit would renew the lock, and its load would make every concurrent store outdated.
            spec = replace(spec, key_groups=[_mask_keys(group, locked_keys) for group in spec.key_groups])
        return submit_prefetch(manager, spec, *arguments, **keywords)

    def resolve_transfer(context: Any, key: Any, *arguments: Any, **keywords: Any) -> Any:
        groups = resolve_keys(context, key, *arguments, **keywords)
        if (key.request_configs or {}).get(LOAD_OPTION):
            times.record_load(encode_storage_key(each) for group in groups for each in group)
        return groups

    StorageManager.reserve_write, StorageManager.submit_prefetch_task = reserve_chunks, prefetch_chunks
    MPCacheServerContext.resolve_obj_keys = resolve_transfer
    install_query(CUTOFF_QUERY_ID, lambda: times.cutoff_unix_milliseconds)
    return times
