"""The digest of the weights that an SGLang scheduler serves, and the detection of their updates."""

import functools
from contextlib import closing
from typing import Any

from sglang.srt import runtime_context
from sglang.srt.distributed import communication_op, parallel_state
from sglang.srt.managers.scheduler_components import weight_updater
from sglang.srt.model_executor.weight_checker import WeightChecker

from kvfence.adapters.allowlist import Refusals
from kvfence.adapters.common import compute_digest, find_caller_variable, observe_method
from kvfence.adapters.held_files import UnverifiedWeightsError
from kvfence.adapters.sglang_plugin import (
    get_launch_files,
    get_supplement_digest,
    list_supplement_sources,
    list_weight_sources,
)
from kvfence.adapters.update_flag import UpdateFlag
from kvfence.adapters.weight_files import ModelFiles, gather_from_group
from kvfence.adapters.weights import compute_weights_digest


class _UpdateCounter:
    """Counts this rank's updates. Ranks that receive an update in different steps also share `flag`."""

    def __init__(self) -> None:
        self.call_count = 0
        self.flag: UpdateFlag | None = None

    def record_call(self, *arguments: Any, **keywords: Any) -> None:
        self.call_count += 1
        if self.flag:
            self.flag.set()


# SGLang tells a back end nothing about an update that names no version. The scheduler may already hold
# references to the public update methods, so the counter wraps functions that these call before they write.
_updates = _UpdateCounter()
observe_method(weight_updater.SchedulerWeightUpdaterManager, "_weight_update_error", _updates.record_call)
observe_method(weight_updater.SchedulerWeightUpdaterManager, "_observe_weight_load", _updates.record_call)
# It precedes the release of the weights' memory.
observe_method(weight_updater, "_export_static_state", _updates.record_call)
observe_method(WeightChecker, "_reset_tensors", _updates.record_call)


def share_weight_updates() -> None:
    """Exchange updates with the other attention replicas, if each receives its own control requests."""
    is_local = runtime_context.is_control_broadcast_local()
    _updates.flag = UpdateFlag(parallel_state.get_world_group()) if is_local else None


def count_weight_updates() -> int:
    """Return a number that increases before any write to this rank's weights."""
    overrides = runtime_context.get_context().overrides_log()
    override_count = sum("model_path" in fields or "weight_version" in fields for _, fields in overrides)
    return _updates.call_count + override_count


def has_other_replica_updated() -> bool:
    """Return whether a forward pass may have used the new weights of another attention replica."""
    return bool(_updates.flag and _updates.flag.read())


def compute_server_weights_digest() -> str:
    """Return a digest of the model, its drafter, the KV scales and the LoRA adapters with fixed ids.

    Raise `UnverifiedWeightsError` on all ranks if one cannot prove which files it loaded.
    """
    if runtime_context.publish_role() != "scheduler":
        # SGLang loads a model only in a scheduler process. A bare cache controller has no load to race with.
        with closing(ModelFiles(list_weight_sources())) as files:
            files.open_present_files()
            digest = files.compute_digest()
    elif (scheduler := _find_scheduler()).is_initializing:
        digest = _hash_launch_files()
    else:
        digest = _hash_running_model(scheduler)
    # SGLang derives the id of a LoRA adapter from its path.
    return compute_digest(digest, [each.model for each in list_supplement_sources()])


def _hash_launch_files() -> str:
    """A rank's state depends on the weights of all ranks, and their hosts can have different files."""
    group = parallel_state.get_world_group()
    gather = functools.partial(gather_from_group, group=group)
    return get_launch_files().compute_digest(gather, group.rank_in_group)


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
    algorithm = runtime_context.get_spec().speculative_algorithm
    refusals.require_one_of("speculative_algorithm", algorithm, (None, "NGRAM"), at_launch)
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
    result: str | Exception
    try:
        refusals.raise_if_any()
        result = compute_weights_digest(scheduler.tp_worker.model_runner.model) + get_supplement_digest()
    except (UnverifiedWeightsError, ValueError) as error:
        result = error
    results = communication_op.control_request_all_gather_object(result)
    if errors := [each for each in results if isinstance(each, Exception)]:
        raise errors[0]
    return compute_digest(results)
