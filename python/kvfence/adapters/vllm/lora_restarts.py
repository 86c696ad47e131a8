"""Restarts the requests whose pages may hold the state of a replaced LoRA adapter.

A worker can reload an adapter within a step. Its report arrives with that step's tokens, but vLLM passes it
to a connector only after it has accepted them.
"""

import time
from collections.abc import Callable, Iterator
from typing import Any

from vllm.v1.request import RequestStatus

from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.vllm.messages import WorkerStatus
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard


def install_restart_hook(config: Any, get_guard: Callable[[], SchedulerGuard]) -> None:
    """Check each step's output before the scheduler reads it. Call it while that creates the connector."""
    if config.lora_config is None:
        return
    scheduler = find_caller_variable("self", "Scheduler")
    if scheduler is None:
        raise ValueError("with lora_config, kvfence's connector must be created by vLLM's Scheduler")
    update_from_output = scheduler.update_from_output

    def restart_requests_and_update(scheduler_output: Any, model_runner_output: Any) -> Any:
        guard = get_guard()
        if connector_output := model_runner_output.kv_connector_output:
            for status in _iterate_statuses(connector_output.kv_connector_worker_meta):
                guard.apply_status(status)
                guard.record_replacements(status.replaced_adapter_ids)
        # A preemption prepends the request to the waiting queue.
        for request_id in reversed(scheduler_output.num_scheduled_tokens):
            request = scheduler.requests.get(request_id)
            if request is not None and guard.has_replaced_adapter(request):
                _restart_request(scheduler, guard, request)
        return update_from_output(scheduler_output, model_runner_output)

    scheduler.update_from_output = restart_requests_and_update


def _iterate_statuses(metadata: Any) -> Iterator[WorkerStatus]:
    if isinstance(status := getattr(metadata, "status", None), WorkerStatus):
        yield status
    # `MultiConnector` has an entry for each child.
    if isinstance(children := getattr(metadata, "metadata", None), tuple):
        for child in children:
            yield from _iterate_statuses(child)


def _restart_request(scheduler: Any, guard: SchedulerGuard, request: Any) -> None:
    """Discard the output of the steps in flight and the pages, as `Scheduler.reset_prefix_cache` does."""
    if request.status != RequestStatus.RUNNING:
        # A preempted request may already have loaded pages again, so it restarts after its next step.
        request.drop_stale_output = True
        return
    scheduler.running.remove(request)
    scheduler._preempt_request(request, time.monotonic(), drop_stale_output=True)
    # vLLM 0.33 sends the tokens of a resumed request only if it is not in this set.
    getattr(scheduler, "prev_step_scheduled_req_ids", set()).discard(request.request_id)
    guard.isolate_restarted_request(request)
