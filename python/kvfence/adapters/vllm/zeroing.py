"""Makes vLLM zero each page that it allocates.

Attention kernels multiply the unwritten slots of a page by 0, so a NaN from the page's previous request
spreads to the next one, which would store it. Any model can overflow, and media can hold any number.
By default, vLLM zeroes pages only for Mamba layers and mixed precisions.
"""

import functools
import sys
from typing import Any


def request_page_zeroing(kv_cache_config: Any) -> None:
    """Call it in a connector's constructor, which precedes the scheduler's and the worker's reads."""
    # In vLLM 0.33 it is a read-only property.
    is_property = isinstance(getattr(type(kv_cache_config), "needs_kv_cache_zeroing", None), property)
    owner: Any = type(kv_cache_config) if is_property else kv_cache_config
    owner.needs_kv_cache_zeroing = True


def flush_stores_before_zeroing() -> None:
    """Call it in a worker whose stores do not pin their pages, after vLLM's warm-up.

    vLLM 0.36's standalone CPU runner zeroes a reused page before it calls `handle_preemptions`, so a pending
    store would copy the zeros. The other runners call that hook first. A second call does nothing.
    """
    module = sys.modules.get("vllm.v1.worker.cpu.standalone_model_runner")
    if module is None:
        return
    update_requests = module.StandaloneCPUModelRunner.update_requests

    @functools.wraps(update_requests)
    def flush_and_update_requests(runner: Any, scheduler_output: Any) -> None:
        if scheduler_output.kv_connector_metadata is not None:
            runner.kv_connector.kv_connector.handle_preemptions(scheduler_output.kv_connector_metadata)
        update_requests(runner, scheduler_output)

    module.StandaloneCPUModelRunner.update_requests = flush_and_update_requests
