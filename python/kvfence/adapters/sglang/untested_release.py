"""Selects the back end on a release of SGLang that has not been tested."""

from typing import Any

from sglang.srt.mem_cache import hicache_storage

from kvfence.adapters.releases import find_untested_release
from kvfence.adapters.sglang.disabled_storage import DisabledStorage
from kvfence.adapters.sglang.releases import RELEASES
from kvfence.adapters.status import UNTESTED_RELEASE


class UntestedReleaseStorage(hicache_storage.HiCacheStorage):  # type: ignore[misc]
    """The class that `class_name` names on an untested release."""

    def __new__(cls, config: Any, *arguments: Any) -> Any:
        """Return the real back end if the operator has verified the release."""
        if error := find_untested_release([RELEASES], config.extra_config):
            return DisabledStorage(UNTESTED_RELEASE, error)
        from kvfence.adapters.sglang.storage import KvfenceStorage

        return KvfenceStorage(config, *arguments)
