"""Keeps a chunk's memory allocated while a transfer has locked it.

With `force`, LMCache frees locked chunks. A store would then commit the state of the memory's next owner,
and a load would overwrite it.
"""

import functools

from lmcache.v1.distributed.storage_manager import StorageManager


@functools.cache
def install_lock_guard() -> None:
    """Make a clear or a deletion in this process skip locked chunks, whatever its `force` is."""
    clear, delete_keys = StorageManager.clear, StorageManager.delete_l1_keys
    StorageManager.clear = lambda manager, force=False: clear(manager, force=False)
    StorageManager.delete_l1_keys = lambda manager, keys, force=False: delete_keys(manager, keys, force=False)
