"""Finds the pages that precede a call's pages in their prompt, so that they are placed in runs.

A key does not depend on its position. A wrong position selects another node, and can only cause a miss.
"""

import threading
from collections import OrderedDict
from collections.abc import Sequence
from typing import Any, NamedTuple

from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache

# Far more than the pages of all prefetches that can wait between their lookup and their read.
_MAX_INDEXED_PAGES = 1 << 16


class Chain(NamedTuple):
    """The page hashes from the start of a prompt. The call's pages are `hashes[start:]`."""

    hashes: list[str]
    start: int


def create_chain(keys: Sequence[str], extra_info: Any) -> Chain:
    """Return the chain that SGLang states. It passes `None` for some empty prefixes."""
    prefix = (extra_info and extra_info.prefix_keys) or []
    return Chain([*prefix, *keys], len(prefix))


class ChainIndex:
    """The chains of recent lookups. SGLang may skip a lookup's leading pages without extending the prefix."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._prefixes: OrderedDict[str, tuple[list[str], int]] = OrderedDict()

    def add_chain(self, chain: Chain) -> None:
        """Record the position of each of the call's pages."""
        with self._lock:
            for position in range(chain.start, len(chain.hashes)):
                self._prefixes[chain.hashes[position]] = (chain.hashes, position)
                self._prefixes.move_to_end(chain.hashes[position])
            while len(self._prefixes) > _MAX_INDEXED_PAGES:
                self._prefixes.popitem(last=False)

    def find_chain(self, keys: Sequence[str], extra_info: Any) -> Chain:
        """Return the chain of a read of `keys`."""
        with self._lock:
            entry = self._prefixes.get(keys[0]) if keys else None
        if entry is None:
            return create_chain(keys, extra_info)
        hashes, position = entry
        return Chain([*hashes[:position], *keys], position)


def _get_prefetch_prefix(cache: Any, node_id: Any) -> list[str]:
    return [*cache.tree_core.get_prefix_hash_values(node_id), *cache.tree_core.get_hash_values(node_id)]


# Writers and readers must agree on positions, so the prefix is not left to a setting of each server.
UnifiedRadixCache.hicache_storage_pass_prefix_keys = property(lambda _: True, lambda _, value: None)
# A prefetch starts behind the last local node, but SGLang omits that node's own pages from its prefix.
UnifiedRadixCache.get_prefix_hash_values = _get_prefetch_prefix
