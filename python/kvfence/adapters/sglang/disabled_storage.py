"""The back end of a server that runs without the cache. It also runs on untested releases."""

import logging
from collections.abc import Sequence
from typing import Any, NoReturn

from sglang.srt.mem_cache import hicache_storage

from kvfence.adapters.common import find_caller_variable, observe_method
from kvfence.adapters.sglang.clear_request import CLEAR_ERROR
from kvfence.adapters.status import ExportedStatus

_logger = logging.getLogger(__name__)

# The scheduler's methods that handle the inputs of one step, and each of them.
_INPUT_METHODS = ("process_input_requests", "_process_input_request")


class DisabledStorage(hicache_storage.HiCacheStorage):  # type: ignore[misc]
    """Detaches itself before the next request, because SGLang behaves differently with any back end.

    Until then, or if SGLang cannot detach it, every lookup misses and every store is dropped.
    """

    def __init__(self, reason: str, message: str) -> None:
        _logger.error(message)
        self._status = ExportedStatus("sglang")
        self._status.record_disabled(reason)
        self._is_detach_pending = self._is_detaching = False
        # SGLang is still attaching this object, and would undo a detach now.
        self._scheduler = find_caller_variable("self", "Scheduler")
        for name in _INPUT_METHODS:
            if hasattr(self._scheduler, name):
                self._is_detach_pending = True
                observe_method(self._scheduler, name, self._detach_if_idle)

    def batch_exists(self, *arguments: Any, **keywords: Any) -> int:
        """Return a prefix of no pages."""
        return 0

    def batch_exists_v2(self, *arguments: Any, **keywords: Any) -> Any:
        """Return a prefix of no pages."""
        return hicache_storage.PoolTransferResult(0, {})

    def batch_set_v1(self, keys: Sequence[str], *arguments: Any, **keywords: Any) -> list[bool]:
        """Report success, because SGLang logs each failed backup."""
        return [True] * len(keys)

    def batch_set_v2(
        self, transfers: Sequence[Any], *arguments: Any, **keywords: Any
    ) -> dict[str, list[bool]]:
        """Report success, because SGLang logs each failed backup."""
        return {transfer.name: [True] * len(transfer.keys or ()) for transfer in transfers}

    def clear(self) -> NoReturn:
        """Fail, because other servers still hit the cluster's blocks."""
        raise NotImplementedError(CLEAR_ERROR)

    def close(self) -> None:
        """Clear the gauge, unless this object is detaching itself."""
        self._is_detach_pending = False
        if not self._is_detaching:
            self._status.close()

    def _detach_if_idle(self, *arguments: Any, **keywords: Any) -> None:
        if not self._is_detach_pending:
            return
        try:
            if self._scheduler.is_fully_idle():
                self._is_detach_pending, self._is_detaching = False, True
                self._detach()
        except Exception:
            # An exception would end the server.
            self._is_detach_pending = False
            _logger.exception("kvfence could not detach its disabled back end")
        finally:
            self._is_detaching = False

    def _detach(self) -> None:
        from sglang.srt.managers.io_struct import DetachHiCacheStorageReqInput

        reply = self._scheduler.detach_hicache_storage_wrapped(DetachHiCacheStorageReqInput())
        if not reply.success:
            raise RuntimeError(reply.message)
        # The gauge stays set until the operator detaches or replaces the back end.
        for name in ("attach_storage_backend", "detach_storage_backend"):
            observe_method(self._scheduler.tree_cache, name, lambda *_, **__: self._status.close())


# SGLang reads nothing after a miss, so the remaining abstract methods are never called.
DisabledStorage.__abstractmethods__ = frozenset()
