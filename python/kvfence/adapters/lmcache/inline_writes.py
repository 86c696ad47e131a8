"""Keeps the server from publishing a chunk of an `engine_driven` store that it has not written.

After a failed copy, LMCache releases the remaining reservations by publishing and then deleting them. Its
store controller can lock them in between, and passes their previous content to the plugin.
"""

import logging
from typing import Any

from lmcache.v1.distributed.storage_manager import l1_owners_of
from lmcache.v1.multiprocess.modules.server_transfer import InlineTransferStrategy

_logger = logging.getLogger(__name__)


def install_inline_write_guard() -> None:
    """Publish all chunks of a store or none. Failed reservations expire, as with `lmcache_driven`."""
    InlineTransferStrategy._write_chunks = _write_chunks


def _write_chunks(strategy: Any, instance_id: int, keys: list[Any], chunks: list[Any], layout: Any) -> bool:
    chunks_by_key = dict(zip(keys, chunks, strict=False))
    reservations = strategy._storage_manager.reserve_write(keys, layout)
    try:
        for key, reservation in reservations.items():
            chunk, tensor = chunks_by_key[key], reservation.tensor
            # `copy_` would broadcast a smaller chunk.
            if chunk.shape != tensor.shape:
                raise ValueError(f"a chunk has the shape {chunk.shape}; expected {tensor.shape}")
            tensor.copy_(chunk)
    except Exception:
        # The server does not answer a request whose handler raises.
        _logger.exception("kvfence discarded a store of the LMCache worker %d", instance_id)
        return False
    if reservations:
        strategy._storage_manager.finish_write(list(reservations), l1_owners_of(reservations))
    return True
