"""Binds `Planner` and `Worker` to vLLM's KV connector interface."""

# vLLM's classes are untyped where it is not installed.
# mypy: allow-subclassing-any

import hashlib
import itertools
import logging
from dataclasses import dataclass
from typing import Any, Self

from vllm.distributed import get_pp_group, get_tensor_model_parallel_rank
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorRole,
    KVConnectorWorkerMetadata,
)

import kvfence
from kvfence.adapters.common import describe_extras, find_caller_variable
from kvfence.adapters.vllm.acceptance import DIRECT_COVERAGE, check_configuration
from kvfence.adapters.vllm.audit_pages import compare_pages
from kvfence.adapters.vllm.audit_requests import AuditRequests
from kvfence.adapters.vllm.groups import list_groups
from kvfence.adapters.vllm.identity import describe_worker, get_model_version, list_settings
from kvfence.adapters.vllm.lora_restarts import install_restart_hook
from kvfence.adapters.vllm.messages import PagePairs, StepPlan, StepReport, WorkerStatus
from kvfence.adapters.vllm.metrics import ClientSampler, DirectMetrics, DirectStats
from kvfence.adapters.vllm.options import DIRECT_SETTINGS, Options
from kvfence.adapters.vllm.pages import (
    MAX_BLOCK_BYTES,
    DirectPages,
    PageLayout,
    Pages,
    choose_pages_per_block,
)
from kvfence.adapters.vllm.planner import Planner
from kvfence.adapters.vllm.prefill_meter import PrefillMeter
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard, create_scheduler_guard
from kvfence.adapters.vllm.siblings import has_consumer_sibling
from kvfence.adapters.vllm.staging import StagedPages, view_layer_span
from kvfence.adapters.vllm.state_dtypes import get_attention_dtype
from kvfence.adapters.vllm.worker import StepResult, Worker
from kvfence.adapters.vllm.worker_guard import WorkerGuard
from kvfence.adapters.vllm.written_pages import are_pages_finite
from kvfence.adapters.vllm.zeroing import request_page_zeroing

_logger = logging.getLogger("vllm.kvfence")

# Incremented when the order of bytes within a block changes.
_BLOCK_FORMAT = 1


@dataclass
class _Handshake(KVConnectorHandshakeMetadata):
    identity: kvfence.Identity
    is_model_bounded: bool


@dataclass
class _PlanMetadata(KVConnectorMetadata):
    plan: StepPlan
    written_page_ids: list[list[int]]
    audited_pages: PagePairs


@dataclass
class _ReportMetadata(KVConnectorWorkerMetadata):
    report: StepReport

    @property
    def status(self) -> WorkerStatus:
        """Read by `lora_restarts`."""
        return self.report.status

    def aggregate(self, other: Self) -> Self:
        self.report.aggregate(other.report)
        return self


class KvfenceConnector(KVConnectorBase_V1):
    """Shares prompt state between engines. vLLM creates one for its scheduler and one for each worker."""

    coverage = DIRECT_COVERAGE
    _planner: Planner
    _scheduler_guard: SchedulerGuard
    _worker: Worker | None = None

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._options = self.parse_options(vllm_config)
        check_configuration(vllm_config, kv_cache_config, self._options, DIRECT_COVERAGE)
        request_page_zeroing(kv_cache_config)
        self._is_decode_engine = has_consumer_sibling(vllm_config)
        self._client = self._options.settings.create_client()
        (self._group,) = list_groups(kv_cache_config)
        self._sampler = ClientSampler(self._client, "scheduler")
        if role == KVConnectorRole.WORKER:
            self._worker_guard = WorkerGuard(vllm_config, constant_weights=self._options.constant_weights)
            first_rank = get_pp_group().rank_in_group * vllm_config.parallel_config.tensor_parallel_size
            self._sampler = ClientSampler(
                self._client, f"worker-{first_rank + get_tensor_model_parallel_rank()}"
            )
        else:
            self._engine_scheduler = find_caller_variable("self", "Scheduler")
            install_restart_hook(vllm_config, lambda: self._scheduler_guard)
        self._step_result = StepResult()

    @staticmethod
    def parse_options(config: Any) -> Options:
        """Raise `ValueError` for an invalid setting."""
        return Options.parse(config.kv_transfer_config.kv_connector_extra_config, *DIRECT_SETTINGS)

    @property
    def requires_kv_delivery(self) -> bool:
        """A dropped store is only a later miss."""
        return False

    def shutdown(self) -> None:
        if self._worker:
            self._worker.close()
        self._client.close()

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> DirectStats:
        return DirectStats(data or {})

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> DirectMetrics:
        return DirectMetrics(*arguments)

    def get_kv_connector_stats(self) -> DirectStats | None:
        return DirectStats.create(self._step_result.block_counts, self._sampler.take_sample())

    # The scheduler's hooks.

    def set_xfer_handshake_metadata(self, metadata: dict[int, _Handshake]) -> None:
        self.set_xfer_handshake_metadata_pp_aware({(0, rank): each for rank, each in metadata.items()})

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], _Handshake]) -> None:
        """Take the identities from the workers: only they know their devices and attention kernels."""
        parallel = self._vllm_config.parallel_config
        ranks = list(
            itertools.product(range(parallel.pipeline_parallel_size), range(parallel.tensor_parallel_size))
        )
        if not all(isinstance(metadata.get(rank), _Handshake) for rank in ranks):
            raise ValueError(
                "kvfence received another connector's handshake: MultiConnector needs vLLM 0.36 for that"
            )
        self._scheduler_guard = create_scheduler_guard(
            self._vllm_config,
            self._kv_cache_manager,
            self._options,
            is_model_bounded=all(each.is_model_bounded for each in metadata.values()),
            is_decode_engine=self._is_decode_engine,
        )
        self._sampler = ClientSampler(self._client, "scheduler", self._scheduler_guard.status)
        identities = [metadata[rank].identity for rank in ranks]
        self._planner = Planner(
            self._client,
            identities,
            self._options,
            self._kv_cache_manager,
            self._group.page_tokens,
            self._scheduler_guard,
            hash_suffix=_describe_pipeline(identities) if parallel.pipeline_parallel_size > 1 else b"",
        )
        self._prefill_meter = PrefillMeter(self._engine_scheduler, self._client, identities[0], len(ranks))
        self._audits = AuditRequests(
            self._engine_scheduler, identities[0], self._options, self._scheduler_guard, len(ranks)
        )

    def on_new_request(self, request: Any) -> None:
        self._scheduler_guard.add_request(request)
        self._planner.add_request(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        """Every load is asynchronous, so that no forward pass reads a page before it is verified."""
        token_count = self._planner.count_loadable_tokens(request, num_computed_tokens)
        return token_count, bool(token_count)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._scheduler_guard.confirm_load(request, num_external_tokens)
        if num_external_tokens:
            self._planner.plan_load(request, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> _PlanMetadata:
        page_ids = self._scheduler_guard.list_written_pages(scheduler_output.num_scheduled_tokens)
        self._scheduler_guard.finish_schedule(scheduler_output.num_scheduled_tokens)
        self._prefill_meter.start_step(scheduler_output)
        token_counts = scheduler_output.num_scheduled_tokens
        loaded_blocks = {
            each: block_indices
            for each in token_counts
            if (block_indices := self._planner.list_loaded_blocks(each))
        }
        plan = self._planner.take_plan(token_counts)
        return _PlanMetadata(plan, page_ids, self._audits.plan_step(token_counts, loaded_blocks))

    def update_connector_output(self, connector_output: Any) -> None:
        if metadata := connector_output.kv_connector_worker_meta:
            self._planner.apply_report(metadata.report)
            self._audits.apply_comparisons(metadata.status.comparisons)

    def request_finished(self, request: Any, block_ids: list[int]) -> tuple[bool, None]:
        self._planner.finish_request(request)
        self._scheduler_guard.remove_request(request.request_id)
        return False, None

    def has_pending_push_work(self) -> bool:
        return self._planner.has_pending_stores()

    def reset_cache(self) -> bool:
        self._scheduler_guard.handle_cache_reset()
        return True

    # The workers' hooks.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        self._kv_caches = kv_caches

    def unregister_kv_caches(self) -> None:
        """vLLM is about to unmap the pages, for an update after which the guard permits no transfer."""
        if self._worker:
            self._worker.wait_for_transfers()

    def get_handshake_metadata(self) -> _Handshake:
        """Start the worker. vLLM calls this on all ranks at once, after its configuration is final."""
        if self._worker is None:
            self._worker = self._create_worker()
        return _Handshake(self._identity, self._worker_guard.is_model_bounded)

    def _create_worker(self) -> Worker:
        tensors = list(self._kv_caches.values())
        layer_bytes = self._group.specs[0].page_size_bytes
        layout = PageLayout.from_tensors(tensors, self._kv_cache_config.num_blocks, layer_bytes)
        self._worker_guard.install_hooks()
        self._identity = self._derive_identity(layout)
        describe_extras(self._client, self._identity.extras, list_settings(self._vllm_config))
        memory = view_layer_span(tensors, layout)
        dtype = get_attention_dtype(self._vllm_config, self._group.specs)
        pages: Pages
        if memory.is_cpu and not self._options.force_staging:
            pages = DirectPages(self._client, memory.numpy(), layout, dtype)
        else:
            pages = StagedPages(
                self._client, memory, layout, self._identity.block_bytes, self._options.staging_bytes, dtype
            )
        _logger.info("kvfence uses %s with %r", type(pages).__name__, self._identity)
        return Worker(pages, self._identity, self._options, self._worker_guard)

    def _derive_identity(self, layout: PageLayout) -> kvfence.Identity:
        page_tokens = self._group.page_tokens
        # All stages need the same number of tokens in a block.
        has_stages = self._vllm_config.parallel_config.pipeline_parallel_size > 1
        page_bytes = self._kv_cache_config.max_stage_bytes_per_block if has_stages else layout.page_bytes
        page_count = choose_pages_per_block(self._options.block_tokens, page_tokens, page_bytes)
        if page_count * layout.page_bytes > MAX_BLOCK_BYTES:
            raise ValueError(
                f"a block of {page_count * page_tokens} tokens has {page_count * layout.page_bytes} bytes, "
                f"above the limit of {MAX_BLOCK_BYTES}: reduce block_tokens or vLLM's block_size"
            )
        return kvfence.Identity(
            tenant=self._options.tenant,
            model_version=get_model_version(self._vllm_config, self._options),
            layout=f"vllm-{_BLOCK_FORMAT}-{self._kv_cache_config.kv_cache_layout}-{page_tokens}",
            block_tokens=page_count * page_tokens,
            block_bytes=page_count * layout.page_bytes,
            extras={
                **describe_worker(self._vllm_config, self._kv_cache_config, self._kv_caches),
                "rank": str(get_tensor_model_parallel_rank()),
            },
        )

    def start_load_kv(self, forward_context: Any, **keywords: Any) -> None:
        assert self._worker is not None
        self._worker.start_plan(self._get_connector_metadata().plan)

    def wait_for_layer_load(self, layer_name: str) -> None:
        """Do nothing: a load ends before its request is scheduled."""

    def save_kv_layer(self, layer_name: str, kv_layer: Any, attn_metadata: Any, **keywords: Any) -> None:
        """Do nothing: a block holds all layers."""

    def wait_for_save(self) -> None:
        """Start no store: vLLM also calls this after a forward pass that raised."""
        page_ids = self._get_connector_metadata().written_page_ids
        if not are_pages_finite(self._vllm_config, self._kv_cache_config, self._kv_caches, page_ids):
            self._worker_guard.record_non_finite_state()
        if pairs := self._get_connector_metadata().audited_pages:
            self._worker_guard.record_comparison(
                compare_pages(self._vllm_config, self._kv_cache_config, self._kv_caches, pairs)
            )

    def get_finished(self, finished_req_ids: set[str]) -> tuple[None, set[str]]:
        """End the step. vLLM calls the hooks that read its result after this one."""
        assert self._worker is not None
        self._step_result = self._worker.finish_step()
        return None, self._step_result.ended_loads

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._step_result.invalid_page_ids

    def build_connector_worker_meta(self) -> _ReportMetadata | None:
        report = self._step_result.report
        return _ReportMetadata(report) if report != StepReport() else None


def _describe_pipeline(identities: list[kvfence.Identity]) -> bytes:
    """Return a digest of all stages. The identity of one omits the earlier ones, which affect its state."""
    keys = [
        each.derive_keys_from_hashes([bytes(32)], from_first_block=True).to_list()[0] for each in identities
    ]
    if len(set(keys)) != len(keys) or len({each.block_tokens for each in identities}) != 1:
        raise ValueError(
            f"the workers' identities are {identities}, expected distinct ones with equal block_tokens"
        )
    return hashlib.sha256(b"".join(keys)).digest()
