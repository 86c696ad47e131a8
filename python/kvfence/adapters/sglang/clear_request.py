"""Makes SGLang's request to clear the storage back end fail, because only `kvfence purge` removes blocks.

A purge needs an administrator's token, and would stop the scheduler's thread until all nodes have answered.
"""

import sys
from typing import Any

from kvfence.adapters.common import find_caller_variable

CLEAR_ERROR = "kvfence has removed no block: run `kvfence purge` for this tenant, and then call /flush_cache"


def install_clear_reply() -> None:
    """The scheduler reports success whatever `clear` does, and already holds a reference to that handler."""
    if (scheduler_module := sys.modules.get("sglang.srt.managers.scheduler")) is None:
        return
    create_reply = scheduler_module.ClearHiCacheReqOutput

    def create_checked_reply(*, success: bool) -> Any:
        tree = find_caller_variable("self", "Scheduler").tree_cache
        backend = getattr(getattr(tree, "cache_controller", None), "storage_backend", None)
        return create_reply(success=success and not type(backend).__module__.startswith("kvfence."))

    vars(scheduler_module)["ClearHiCacheReqOutput"] = create_checked_reply
