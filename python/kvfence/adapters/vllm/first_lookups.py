"""Starts a request's first lookups in vLLM's input thread, while the running step has not ended.

vLLM passes a new request to the scheduler between two steps, and schedules the next one at once. A lookup
that started only then would miss that step. See journal/time-to-first-token.md.
"""

import logging
from collections.abc import Callable
from typing import Any, Generic, TypeVar
from weakref import WeakKeyDictionary

from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.vllm.requests import find_bypass_reason
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard

_logger = logging.getLogger("vllm.kvfence")

Lookups = TypeVar("Lookups")


class FirstLookups(Generic[Lookups]):
    """Create it while vLLM's `EngineCore` starts.

    `start_lookups` runs in either thread. It must modify no shared state, and its result must not refer to
    the request.
    """

    def __init__(self, guard: SchedulerGuard, start_lookups: Callable[[Any], Lookups]) -> None:
        self._guard = guard
        self._start_lookups = start_lookups
        # vLLM can reject a request that it has preprocessed.
        self._early_lookups: WeakKeyDictionary[Any, Lookups] = WeakKeyDictionary()
        if core := find_caller_variable("self", "EngineCore"):
            self._preprocess_request = core.preprocess_add_request
            core.preprocess_add_request = self._preprocess_and_look_up

    def take_lookups(self, request: Any) -> Lookups | None:
        """Return `None` if `request` does not use the cache. Call it after `SchedulerGuard.add_request`."""
        if not self._may_look_up(request):
            return None
        lookups = self._early_lookups.pop(request, None) if self._early_lookups else None
        return self._start_lookups(request) if lookups is None else lookups

    def _may_look_up(self, request: Any) -> bool:
        return (self._guard.may_load() or self._guard.may_store()) and self._guard.is_cacheable(request)

    def _preprocess_and_look_up(self, *arguments: Any) -> Any:
        request, wave = self._preprocess_request(*arguments)
        try:
            # The keys of the other requests depend on what the guard does in the scheduler's thread.
            has_final_keys = not (request.lora_request or request.mm_features or find_bypass_reason(request))
            if has_final_keys and self._may_look_up(request):
                self._early_lookups[request] = self._start_lookups(request)
        except Exception:
            _logger.exception("kvfence could not start the early lookup of request %s", request.request_id)
        return request, wave
