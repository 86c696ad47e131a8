"""Binds `Planner` and `Worker` to vLLM's KV connector interface."""

# vLLM's classes are untyped where it is not installed.
# mypy: allow-subclassing-any

import logging
from collections import Counter
from dataclasses import dataclass
from typing import Any, Self

import torch
import vllm
from vllm.distributed import get_tensor_model_parallel_rank
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)
from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats
from vllm.model_executor.model_loader.utils import get_model_cls
from vllm.platforms import current_platform

import kvfence
from kvfence.adapters.common import CallCounter
from kvfence.adapters.vllm.identity import check_configuration, derive_identity
from kvfence.adapters.vllm.messages import StepPlan, StepReport
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.pages import DirectPages, PageLayout, Pages
from kvfence.adapters.vllm.planner import Planner
from kvfence.adapters.vllm.staging import StagedPages
from kvfence.adapters.vllm.worker import StepResult, Worker

_logger = logging.getLogger("vllm.kvfence")


@dataclass
class _Handshake(KVConnectorHandshakeMetadata):
    identity: kvfence.Identity


@dataclass
class _PlanMetadata(KVConnectorMetadata):
    plan: StepPlan


@dataclass
class _ReportMetadata(KVConnectorWorkerMetadata):
    report: StepReport

    def aggregate(self, other: Self) -> Self:
        self.report.aggregate(other.report)
        return self


class _BlockCounts(KVConnectorStats):
    """`StepResult.block_counts`, summed over steps and workers."""

    data: dict[str, int]

    def reset(self) -> None:
        self.data = {}

    def aggregate(self, other: Self) -> Self:
        self.data = dict(Counter(self.data) + Counter(other.data))
        return self

    def reduce(self) -> dict[str, int]:
        return self.data

    def is_empty(self) -> bool:
        return not self.data


class _PrometheusMetrics(KVConnectorPromMetrics):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._blocks = self._counter_cls(
            name="vllm:kvfence_blocks",
            documentation="Blocks that workers loaded from or stored to kvfence, by status.",
            labelnames=[*self._labelnames, "operation", "status"],
        )

    def observe(self, transfer_stats_data: dict[str, int], engine_idx: int = 0) -> None:
        for name, block_count in transfer_stats_data.items():
            self._blocks.labels(*self.per_engine_labelvalues[engine_idx], *name.split("_", 1)).inc(
                block_count
            )


class KvfenceConnector(KVConnectorBase_V1):
    """Shares prompt state between engines. vLLM creates one for its scheduler and one for each worker."""

    _planner: Planner
    _worker: Worker | None = None

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        check_configuration(vllm_config, kv_cache_config, vllm.__version__)
        self._options = Options.parse(vllm_config.kv_transfer_config.kv_connector_extra_config)
        self._client = self._options.settings.create_client()
        self._spec = kv_cache_config.kv_cache_groups[0].kv_cache_spec
        self._step_result = StepResult()

    @property
    def requires_kv_delivery(self) -> bool:
        """A dropped store is only a later miss."""
        return False

    def shutdown(self) -> None:
        if self._worker:
            self._worker.wait_for_transfers()
        self._client.close()

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, int] | None = None) -> _BlockCounts:
        return _BlockCounts(data or {})

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> _PrometheusMetrics:
        return _PrometheusMetrics(*arguments)

    # The scheduler's hooks.

    def set_xfer_handshake_metadata(self, metadata: dict[int, _Handshake]) -> None:
        """Take the identities from the workers: only they know their devices and attention kernels."""
        worker_count = self._vllm_config.parallel_config.tensor_parallel_size
        self._planner = Planner(
            self._client,
            [metadata[rank].identity for rank in range(worker_count)],
            self._options,
            self._kv_cache_manager,
            self._spec.block_size,
            may_load=self._kv_transfer_config.is_kv_consumer,
            may_store=self._kv_transfer_config.is_kv_producer,
        )

    def on_new_request(self, request: Any) -> None:
        self._planner.add_request(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        """Every load is asynchronous, so that no forward pass reads a page before it is verified."""
        token_count = self._planner.count_loadable_tokens(request, num_computed_tokens)
        return token_count, bool(token_count)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        if num_external_tokens:
            self._planner.plan_load(request, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> _PlanMetadata:
        return _PlanMetadata(self._planner.take_plan(scheduler_output.num_scheduled_tokens))

    def update_connector_output(self, connector_output: Any) -> None:
        if metadata := connector_output.kv_connector_worker_meta:
            self._planner.apply_report(metadata.report)

    def request_finished(self, request: Any, block_ids: list[int]) -> tuple[bool, None]:
        self._planner.finish_request(request)
        return False, None

    def has_pending_push_work(self) -> bool:
        return self._planner.has_pending_stores()

    def reset_cache(self) -> bool:
        self._planner.handle_cache_reset()
        return True

    # The workers' hooks.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        tensors = list(kv_caches.values())
        layout = PageLayout.from_tensors(
            tensors, self._kv_cache_config.num_blocks, self._spec.page_size_bytes
        )
        self._identity = derive_identity(
            self._vllm_config,
            self._kv_cache_config,
            self._options,
            layout,
            self._describe_runtime(tensors[0]),
        )
        memory = torch.empty(0, dtype=torch.uint8, device=tensors[0].device).set_(
            tensors[0].untyped_storage()
        )
        pages: Pages
        if memory.is_cpu and not self._options.force_staging:
            pages = DirectPages(self._client, memory.numpy(), layout)
        else:
            pages = StagedPages(self._client, memory, layout, self._identity.block_bytes)
        reloads = self._install_reload_hooks()
        self._worker = Worker(pages, self._identity, self._options, lambda: reloads.call_count > 0)
        _logger.info("kvfence uses %s with %r", type(pages).__name__, self._identity)

    def _install_reload_hooks(self) -> CallCounter:
        """vLLM tells a connector nothing about a reload. The initial load has ended by now."""
        from vllm.v1.worker.gpu_worker import Worker as EngineWorker

        reloads = CallCounter()
        # The base class of the CPU worker too. In kernel format, this method bypasses `load_weights`.
        reloads.wrap_method(EngineWorker, "reload_weights")
        # Worker extensions and `apply_model` call the model directly.
        reloads.wrap_method(get_model_cls(self._vllm_config.model_config), "load_weights")
        return reloads

    def _describe_runtime(self, tensor: Any) -> dict[str, str]:
        if tensor.is_cpu:
            from vllm.v1.attention.backends.cpu_attn import _get_attn_isa

            # The instruction set selects the kernel that packs keys and values into a page.
            kernel = _get_attn_isa(
                self._vllm_config.model_config.dtype,
                self._spec.block_size,
                self._spec.head_size,
                self._vllm_config.cache_config.cache_dtype,
            )
            device = f"cpu {torch.backends.cpu.get_cpu_capability()} {kernel}"
        else:
            device = current_platform.get_device_name(tensor.device.index)
        backends = get_current_attn_backends(self._vllm_config)
        return {
            "vllm": vllm.__version__,
            "device": device,
            "backends": ",".join(backend.get_name() for backend in backends),
            "page_shape": f"{tensor.dtype} {tuple(tensor.shape[1:])} {tensor.stride()[1:]}",
            "rank": str(get_tensor_model_parallel_rank()),
        }

    def get_handshake_metadata(self) -> _Handshake:
        return _Handshake(self._identity)

    def start_load_kv(self, forward_context: Any, **keywords: Any) -> None:
        assert self._worker is not None
        self._worker.start_plan(self._get_connector_metadata().plan)

    def wait_for_layer_load(self, layer_name: str) -> None:
        """Do nothing: a load ends before its request is scheduled."""

    def save_kv_layer(self, layer_name: str, kv_layer: Any, attn_metadata: Any, **keywords: Any) -> None:
        """Do nothing: a block holds all layers."""

    def wait_for_save(self) -> None:
        """Do nothing. vLLM also calls this after a forward pass that raised, when pages are incomplete."""

    def get_finished(self, finished_req_ids: set[str]) -> tuple[None, set[str]]:
        """End the step. vLLM calls the next three hooks after this one."""
        assert self._worker is not None
        self._step_result = self._worker.finish_step()
        return None, self._step_result.ended_loads

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._step_result.invalid_page_ids

    def get_kv_connector_stats(self) -> _BlockCounts | None:
        block_counts = self._step_result.block_counts
        return _BlockCounts(dict(block_counts)) if block_counts else None

    def build_connector_worker_meta(self) -> _ReportMetadata | None:
        report = self._step_result.report
        return _ReportMetadata(report) if report != StepReport() else None
