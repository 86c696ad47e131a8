"""The back end of a server that runs without the cache. It uses only SGLang's storage interface."""

import logging
from collections.abc import Sequence
from typing import Any, NoReturn

from sglang.srt.mem_cache import hicache_storage

from kvfence.adapters.sglang.clear_request import CLEAR_ERROR
from kvfence.adapters.status import ExportedStatus

_logger = logging.getLogger(__name__)


class DisabledStorage(hicache_storage.HiCacheStorage):  # type: ignore[misc]
    """Every lookup misses, and every store is dropped."""

    def __init__(self, reason: str, message: str) -> None:
        _logger.error(message)
        self._status = ExportedStatus("sglang")
        self._status.record_disabled(reason)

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
        """Clear the gauge."""
        self._status.close()


# SGLang reads nothing after a miss, so the remaining abstract methods are never called.
DisabledStorage.__abstractmethods__ = frozenset()
