"""The back end on an untested release of SGLang. It uses only SGLang's storage interface."""

import logging
from collections.abc import Sequence
from typing import Any

from sglang.srt.mem_cache import hicache_storage

from kvfence.adapters.releases import find_untested_release
from kvfence.adapters.sglang.releases import RELEASES
from kvfence.adapters.status import UNTESTED_RELEASE, ExportedStatus

_logger = logging.getLogger(__name__)


class DisabledStorage(hicache_storage.HiCacheStorage):  # type: ignore[misc]
    """Every lookup misses, and every store is dropped."""

    def __new__(cls, config: Any, *arguments: Any) -> Any:
        """Return the real back end if the operator has verified the release."""
        if (error := find_untested_release([RELEASES], config.extra_config)) is None:
            from kvfence.adapters.sglang.storage import KvfenceStorage

            return KvfenceStorage(config, *arguments)
        _logger.error(error)
        return super().__new__(cls)

    def __init__(self, *arguments: Any) -> None:
        self._status = ExportedStatus("sglang")
        self._status.record_disabled(UNTESTED_RELEASE)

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

    def close(self) -> None:
        """Clear the gauge."""
        self._status.close()


# SGLang reads nothing after a miss, so the remaining abstract methods are never called.
DisabledStorage.__abstractmethods__ = frozenset()
