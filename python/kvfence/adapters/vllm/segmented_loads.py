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
    finish_load = scheduler._update_waiting_for_remote_kv
    promote_request = scheduler._handle_blocked_waiting_request

    def finish_segment(request: Any) -> None:
        has_failed = request.request_id in scheduler.failed_recving_kv_req_ids
        token_count = request.num_computed_tokens
        finish_load(request)
        if not has_failed and start_next_segment(request, token_count):
            # vLLM does the same after a load that failed entirely. No page stays pinned: two waiting
            # requests could otherwise each hold pages that the other needs.
            scheduler.kv_cache_manager.free(request)
            request.num_computed_tokens = 0

    def requeue_without_pages(request: Any) -> bool:
        """Return whether vLLM may schedule `request` now. If not, vLLM queues one without pages as new.

        vLLM treats a request whose load has ended as one with pages: it reserves more for it, counts it as a
        load in flight, and schedules no other request before it. Each could block its next load forever.
        """
        was_loading = request.status.name == "WAITING_FOR_REMOTE_KVS"
        is_ready = bool(promote_request(request))
        if not (was_loading and is_ready) or request.num_computed_tokens:
            return is_ready
        scheduler._unreserve_parked(request)
        scheduler._set_kv_fetch_stage(request, None)
        return False

    scheduler._update_waiting_for_remote_kv = finish_segment
    scheduler._handle_blocked_waiting_request = requeue_without_pages
