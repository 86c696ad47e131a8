"""The digest of the weights that an SGLang scheduler serves, and the detection of their updates."""

import time
from typing import Any

import torch
from sglang.srt import runtime_context
from sglang.srt.distributed import communication_op, parallel_state
from sglang.srt.managers.scheduler_components import weight_updater
from sglang.srt.model_executor.weight_checker import WeightChecker

from kvfence.adapters.allowlist import Refusals
from kvfence.adapters.common import CallCounter, compute_digest, find_caller_variable
from kvfence.adapters.sglang_plugin import (
    WeightSource,
    get_initial_states,
    get_opened_files,
    list_weight_sources,
)
from kvfence.adapters.weight_files import compute_files_digest, get_process_start_time_ns
from kvfence.adapters.weights import compute_weights_digest

# SGLang tells a back end nothing about an update that names no version. The scheduler may already hold
# references to the public update methods, so the counter wraps functions that these call before they write.
_update_calls = CallCounter()
_update_calls.wrap_method(weight_updater.SchedulerWeightUpdaterManager, "_weight_update_error")
_update_calls.wrap_method(weight_updater.SchedulerWeightUpdaterManager, "_observe_weight_load")
_update_calls.wrap_method(weight_updater, "_export_static_state")  # Precedes the release of their memory.
_update_calls.wrap_method(WeightChecker, "_reset_tensors")


def count_weight_updates() -> int:
    """Return a number that increases before any write to the weights."""
    overrides = runtime_context.get_context().overrides_log()
    return _update_calls.call_count + sum(
        "model_path" in fields or "weight_version" in fields for _, fields in overrides
    )


def compute_server_weights_digest() -> str:
    """Return a digest of the model, the KV scales and the LoRA adapters whose ids are not random."""
    if runtime_context.publish_role() == "scheduler":
        scheduler, load_start_time_ns = _find_scheduler(), get_process_start_time_ns()
    else:
        # SGLang loads a model only in a scheduler process. A bare cache controller has no load to race with.
        scheduler, load_start_time_ns = None, time.time_ns()
    is_launch = scheduler is not None and scheduler.is_initializing

    def hash_files(source: WeightSource) -> str:
        return compute_files_digest(
            source.model,
            load_start_time_ns,
            revision=source.revision,
            hub_directory=source.hub_directory,
            initial_states=None if scheduler is None else get_initial_states(source),
            opened_files=() if scheduler is None else get_opened_files(),
            # SGLang reads the KV scales only for an FP8 cache.
            may_be_unused=source is not model,
        )

    model, *other_sources = list_weight_sources()
    model_digest = hash_files(model) if scheduler is None or is_launch else _hash_running_model(scheduler)
    digest = compute_digest(model_digest, [(source.model, hash_files(source)) for source in other_sources])
    return _combine_launch_digests(digest) if is_launch else digest


def _combine_launch_digests(digest: str) -> str:
    """A rank's state depends on the weights of all ranks, and their hosts can have different files."""
    group = parallel_state.get_world_group()
    digests = [digest] * group.world_size
    if group.world_size > 1:
        torch.distributed.all_gather_object(digests, digest, group=group.cpu_group)
    return compute_digest(digests)


def _find_scheduler() -> Any:
    if (scheduler := find_caller_variable("self", "Scheduler")) is None:
        raise ValueError(
            "kvfence cannot identify the weights: attach the back end through SGLang's scheduler"
        )
    return scheduler


def _hash_running_model(scheduler: Any) -> str:
    """A running server may have been updated before this module was imported, so its files prove nothing."""
    at_launch = "attach the back end at launch"
    refusals = Refusals("SGLang")
    # Other methods move weights out of the parameters. Pipeline stages do not attach at the same time.
    quantization = runtime_context.process_model_config().quantization
    refusals.require_one_of("quantization", quantization, (None, "fp8"), at_launch)
    refusals.require_one_of("pp_size", runtime_context.get_parallel().pp_size, (1,), at_launch)
    refusals.refuse_if(
        runtime_context.is_control_broadcast_local(), "the ranks do not attach at the same time", at_launch
    )
    updater = scheduler.weight_updater
    refusals.refuse_if(
        updater._session is not None or updater.offload_tags,
        "a weight update is in progress, or memory is released",
        "finish the update and resume the memory first",
    )
    host_pool = scheduler.tree_cache.cache_controller.mem_pool_host
    refusals.refuse_if(
        any(scheduler.tree_cache.total_size()) or host_pool.available_size() < host_pool.size,
        "the local cache holds pages, which may come from earlier weights",
        "call /flush_cache first",
    )
    # Every rank must reach the collective, also one that refuses.
    result: str | ValueError
    try:
        refusals.raise_if_any()
        result = compute_weights_digest(scheduler.tp_worker.model_runner.model)
    except ValueError as error:
        result = error
    results = communication_op.control_request_all_gather_object(result)
    if errors := [each for each in results if isinstance(each, ValueError)]:
        raise errors[0]
    return compute_digest(results)
