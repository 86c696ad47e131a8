"""Loads a prefix that exceeds the host buffer in several segments.

vLLM loads once for each admission of a request. So after a segment has reached the device, the request
releases its pages and is admitted again: the earlier segments are then a hit in vLLM's own prefix cache.
"""

from collections.abc import Callable
from typing import Any

from kvfence.adapters.common import find_caller_variable


def install_segment_hook(start_next_segment: Callable[[Any, int], bool]) -> None:
    """Call it while vLLM's scheduler creates the connector.

    `start_next_segment` gets a request and its loaded tokens, and returns whether another load is to follow.
    """
    scheduler = find_caller_variable("self", "Scheduler")
    if scheduler is None:
        raise ValueError("KvfenceOffloadingConnector must be created by vLLM's Scheduler")
    finish_load, reserve_pages = scheduler._update_waiting_for_remote_kv, scheduler._reserve_parked

    def finish_segment(request: Any) -> None:
        has_failed = request.request_id in scheduler.failed_recving_kv_req_ids
        token_count = request.num_computed_tokens
        finish_load(request)
        if not has_failed and start_next_segment(request, token_count):
            # vLLM does the same after a load that failed entirely. No page stays pinned: two waiting
            # requests could otherwise each hold pages that the other needs.
            scheduler.kv_cache_manager.free(request)
            request.num_computed_tokens = 0

    def reserve_if_admitted(request: Any) -> None:
        """vLLM admits a load only beside all reservations, so the request's own could block it forever."""
        if request.num_computed_tokens:
            reserve_pages(request)
        else:
            scheduler._unreserve_parked(request)

    scheduler._update_waiting_for_remote_kv = finish_segment
    scheduler._reserve_parked = reserve_if_admitted
