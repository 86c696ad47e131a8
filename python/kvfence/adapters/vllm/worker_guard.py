"""Detects, in a worker, that the identity no longer describes the weights."""

import logging
from collections.abc import Callable
from typing import Any

import torch
from vllm import envs
from vllm.distributed import get_dp_group, get_tp_group, get_world_group
from vllm.lora.model_manager import LoRAModelManager
from vllm.model_executor.model_loader.utils import get_model_cls

from kvfence.adapters.allowlist import RefusalError, handle_refusal
from kvfence.adapters.audits import Comparison
from kvfence.adapters.common import observe_method
from kvfence.adapters.status import REFUSED_CONFIGURATION
from kvfence.adapters.update_flag import UpdateFlag
from kvfence.adapters.vllm.acceptance import check_loaded_model
from kvfence.adapters.vllm.content import hash_content
from kvfence.adapters.vllm.load_record import get_load_record
from kvfence.adapters.vllm.messages import RESET_METHOD, Adapter, WorkerStatus
from kvfence.adapters.vllm.overflow import is_worker_bounded
from kvfence.adapters.weights import WeightsGuard

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")

# Methods of vLLM's worker after which the weights or the configuration may differ.
_UPDATE_METHODS = (
    *("load_model", "reload_weights", "reset_weights", "update_config", "update_max_model_len"),
    *("start_weight_update", "start_draft_weight_update", "update_weights"),
    *("sleep", "discard", "checkpoint_restore", "elastic_ep_execute"),
)


class WorkerGuard:
    """vLLM tells a connector nothing about its weights, so this class wraps the methods that change them.

    A worker's state also depends on the weights of the other ranks, and with experts on those of the other
    data-parallel replicas. `is_stored_by_scheduler` states that no store starts before the scheduler has the
    status of all its workers.
    """

    def __init__(self, config: Any, *, constant_weights: bool, is_stored_by_scheduler: bool = False) -> None:
        # The base class of the CPU worker too.
        from vllm.v1.worker.gpu_worker import Worker

        self.is_model_bounded = False
        self._config = config
        self._disabled_reasons = get_load_record(config).disabled_reasons
        self._constant_weights = constant_weights
        self._worker_class = Worker
        self._is_stored_by_scheduler = is_stored_by_scheduler
        self._has_changed_weights = False
        self._update_flag: UpdateFlag | None = None
        self._detect_direct_write: Callable[[], bool] = lambda: False
        self._adapter_digests: dict[int, bytes] = {}
        self._latest_adapter_digests: dict[int, bytes] = {}
        self._unreported_status = WorkerStatus()
        self._adapter_manager: Any = None
        # The only call in which vLLM passes through the worker, and so its model, to the connector.
        observe_method(Worker, "get_kv_connector_handshake_metadata", self._inspect_worker)

    def install_hooks(self) -> None:
        """Start to watch. Call it after vLLM's warm-up, which loads the model and dummy LoRA adapters."""
        for worker_class in (self._worker_class, *self._worker_class.__subclasses__()):
            for name in set(_UPDATE_METHODS) & set(vars(worker_class)):
                observe_method(worker_class, name, self._record_update)
        # Worker extensions and `apply_model` call the model directly.
        observe_method(get_model_cls(self._config.model_config), "load_weights", self._record_update)
        observe_method(LoRAModelManager, "_add_adapter", self._record_adapter)

    def sample_weights(self) -> None:
        """Look for writes that passed no hook. Call it on the model's thread, in a step with transfers."""
        self._sample_own_weights()
        self.poll_other_ranks()

    def poll_other_ranks(self) -> None:
        """Learn of their updates. Call it between a forward pass and the store of its state."""
        if self._update_flag and not self._has_changed_weights:
            self._has_changed_weights = self._update_flag.read()

    def may_store(self, adapter: Adapter | None) -> bool:
        """Return whether the state that this worker has computed with `adapter` matches its keys."""
        return (
            not self._disabled_reasons
            and not self._has_changed_weights
            and not (adapter and self._adapter_digests.get(adapter.id) == b"")
        )

    def may_load(self, adapter: Adapter | None) -> bool:
        """Also require that `adapter` is in memory: otherwise vLLM reads its files again."""
        if adapter and not (self._adapter_manager and adapter.id in self._adapter_manager.list_adapters()):
            return False
        return self.may_store(adapter)

    def record_non_finite_state(self) -> None:
        """Report with the next status that a forward pass wrote NaN or infinity."""
        self._unreported_status.has_non_finite_state = True

    def record_comparison(self, comparison: Comparison | None) -> None:
        """Report the result of an audit with the next status."""
        self._unreported_status.comparisons.append(comparison)

    def take_status(self) -> WorkerStatus:
        """Return the status, with the adapters that were loaded since the last call."""
        status, self._unreported_status = self._unreported_status, WorkerStatus()
        status.has_changed_weights = self._has_changed_weights
        status.disabled_reasons = set(self._disabled_reasons)
        return status

    def _record_update(self, *arguments: Any, **keywords: Any) -> None:
        self._has_changed_weights = True
        if self._update_flag:
            self._update_flag.set()

    def _sample_own_weights(self) -> None:
        if not self._has_changed_weights and self._detect_direct_write():
            self._record_update()

    def _sample_before_step(self, scheduler_output: Any, *arguments: Any, **keywords: Any) -> None:
        if scheduler_output.total_num_scheduled_tokens and not keywords.get("dummy_run"):
            self._sample_own_weights()
            # A rank can enqueue a pass, and its store, before another rank has begun that pass.
            get_tp_group().barrier()

    def _check_model(self, model: Any) -> None:
        try:
            check_loaded_model(model)
        except RefusalError as error:
            _logger.error(handle_refusal(error, self._config.kv_transfer_config.kv_connector_extra_config))
            self._disabled_reasons.add(REFUSED_CONFIGURATION)

    def _inspect_worker(self, worker: Any) -> None:
        models = [each for each in (worker.get_model(), worker.get_draft_model()) if each is not None]
        for model in models:
            self._check_model(model)
            # vLLM 0.36 binds the method to the instance during the load, which bypasses the class's hook.
            for module in model.modules():
                if hasattr(module, "load_weights"):
                    observe_method(module, "load_weights", self._record_update)
        self.is_model_bounded = is_worker_bounded(self._config, worker.get_model(), worker.get_draft_model())
        # A check waits for the device, so it runs only where a user's code can reach the model.
        parallel = self._config.parallel_config
        is_reachable = (
            parallel.worker_extension_cls
            or parallel.distributed_executor_backend not in ("mp", "uni")
            or envs.VLLM_ALLOW_INSECURE_SERIALIZATION
            or not envs.VLLM_ENABLE_V1_MULTIPROCESSING
        )
        if is_reachable:
            self._detect_direct_write = _watch_parameters(torch.nn.ModuleList(models), self._constant_weights)
        # vLLM's own update methods reach all workers of a replica in the same step, but no other replica.
        has_separate_stores = get_world_group().world_size > 1 and not self._is_stored_by_scheduler
        if get_dp_group().world_size > 1 or (is_reachable and has_separate_stores):
            self._update_flag = UpdateFlag(get_world_group())
            if is_reachable and not self._constant_weights:
                # Any pass can contribute to another rank's store, also a dummy pass of an idle replica.
                observe_method(worker.model_runner, "execute_model", self._sample_before_step)
                observe_method(worker, "execute_dummy_batch", self._sample_own_weights)
        setattr(worker, RESET_METHOD, self._record_update)

    def _record_adapter(self, manager: Any, adapter: Any) -> None:
        self._adapter_manager = manager
        _copy_mapped_tensors(vars(adapter))
        try:
            digest = hash_content(vars(adapter) | {"id": None})
        except TypeError:
            digest = b""
        previous_digest = self._latest_adapter_digests.get(adapter.id)
        if previous_digest is not None and (digest != previous_digest or not digest):
            self._unreported_status.replaced_adapter_ids.add(adapter.id)
        self._latest_adapter_digests[adapter.id] = digest
        if self._adapter_digests.setdefault(adapter.id, digest) != digest:
            # Pages of both versions may exist, so the id has no known weights from now on.
            digest = self._adapter_digests[adapter.id] = b""
        self._unreported_status.loaded_adapters.add(Adapter(adapter.id, digest))


def _copy_mapped_tensors(value: object) -> None:
    """safetensors returns views of a file, which follow a later write. Only a copy keeps its digest."""
    if isinstance(value, torch.Tensor):
        if value.is_cpu and not value.is_pinned():
            with torch.inference_mode(value.is_inference()):
                value.data = value.data.clone()
    elif isinstance(value, list | tuple | dict):
        for each in value.values() if isinstance(value, dict) else value:
            _copy_mapped_tensors(each)
    elif type(value).__module__.startswith("vllm.lora."):
        _copy_mapped_tensors(vars(value))


def _watch_parameters(model: Any, is_sampled: bool) -> Callable[[], bool]:
    """Watch the parameters alone: vLLM's models use buffers as scratch memory."""
    parameters = torch.nn.ParameterList(model.parameters())
    guard = WeightsGuard(parameters, is_sampled=is_sampled)
    return lambda: list(map(id, model.parameters())) != list(map(id, parameters)) or guard.has_changed()
