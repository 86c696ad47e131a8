"""Makes a worker register again after the server has reaped it for a long pause or a long idle start.

The server answers such a worker's pings, but refuses or ignores its transfers.
"""

import functools
from collections import deque
from typing import Any

from lmcache.v1.multiprocess.modules.engine_driven_transfer import EngineDrivenTransferModule
from lmcache.v1.multiprocess.modules.lmcache_driven_transfer import LMCacheDrivenTransferModule
from lmcache.v1.multiprocess.modules.management import ManagementModule

_MAX_WORKER_COUNT = 1 << 12

_reaped_ids: deque[int] = deque(maxlen=_MAX_WORKER_COUNT)


@functools.cache
def install_reap_report() -> None:
    """Fail a reaped worker's next ping, which starts LMCache's recovery."""
    for module_class in (EngineDrivenTransferModule, LMCacheDrivenTransferModule):
        _record_reaped_ids(module_class)
    ping = ManagementModule.ping

    # LMCache registers a handler by its attributes and its signature.
    @functools.wraps(ping)
    def answer_ping(module: object, instance_id: int | None) -> object:
        if instance_id is not None and instance_id in _reaped_ids:
            _reaped_ids.remove(instance_id)
            return False
        return ping(module, instance_id)

    ManagementModule.ping = answer_ping


def _record_reaped_ids(module_class: Any) -> None:
    reap_instances = module_class.reap_stale_instances

    def reap_and_record(*arguments: Any) -> object:
        instance_ids = reap_instances(*arguments)
        _reaped_ids.extend(instance_ids)
        return instance_ids

    module_class.reap_stale_instances = reap_and_record
