"""vLLM's `OffloadingConnector` with kvfence as its secondary tier.

vLLM copies state between the device and a host buffer. This class adds the identity and the guards.
"""

# vLLM's classes are untyped where it is not installed.
# mypy: allow-subclassing-any

import copy
import logging
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorRole,
    KVConnectorWorkerMetadata,
)
from vllm.distributed.kv_transfer.kv_connector.v1.offloading.common import OffloadingConnectorMetadata
from vllm.distributed.kv_transfer.kv_connector.v1.offloading.metrics import (
    OffloadingConnectorStats,
    OffloadPromMetrics,
)
from vllm.distributed.kv_transfer.kv_connector.v1.offloading_connector import OffloadingConnector
from vllm.v1.kv_offload.cpu.shared_offload_region import SHM_PATH

import kvfence
from kvfence.adapters.common import compute_digest, describe_extras, find_caller_variable
from kvfence.adapters.outdated_state import OutdatedState
from kvfence.adapters.vllm.acceptance import OFFLOADING_COVERAGE, check_configuration, get_setting
from kvfence.adapters.vllm.audit_pages import compare_pages
from kvfence.adapters.vllm.audit_requests import AuditRequests
from kvfence.adapters.vllm.buffer_files import BufferFiles, claim_buffer, derive_buffer_id, list_mapped_files
from kvfence.adapters.vllm.groups import MAMBA, list_groups
from kvfence.adapters.vllm.identity import describe_worker, get_model_version, list_settings, merge_values
from kvfence.adapters.vllm.lora_restarts import install_restart_hook
from kvfence.adapters.vllm.messages import Adapter, PagePairs, WorkerStatus
from kvfence.adapters.vllm.metrics import CLIENTS_KEY, ClientSampler, export_client_samples
from kvfence.adapters.vllm.offload_limit import install_limit_filter
from kvfence.adapters.vllm.options import TIER_SETTINGS, Options
from kvfence.adapters.vllm.pages import choose_pages_per_block
from kvfence.adapters.vllm.prefill_meter import PrefillMeter
from kvfence.adapters.vllm.row_reservations import RowReservations
from kvfence.adapters.vllm.row_times import RowTimes
from kvfence.adapters.vllm.rows import RowClient, RowFormat
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard, create_scheduler_guard
from kvfence.adapters.vllm.segmented_loads import install_segment_hook
from kvfence.adapters.vllm.siblings import has_consumer_sibling
from kvfence.adapters.vllm.state_dtypes import RowChecker, RowRange, list_row_ranges
from kvfence.adapters.vllm.store_offers import install_offer_filter
from kvfence.adapters.vllm.window_chunks import install_chunk_filter, install_hit_filter
from kvfence.adapters.vllm.worker_guard import WorkerGuard
from kvfence.adapters.vllm.written_pages import are_pages_finite
from kvfence.adapters.vllm.zeroing import flush_stores_before_zeroing, request_page_zeroing

_logger = logging.getLogger("vllm.kvfence")

# Incremented when the order of bytes within a block changes, or the pages that a block is certain to hold.
# An engine of format 1 can read unfilled pages, and store the state that it computes from them.
_BLOCK_FORMAT = 2


@dataclass
class _Handshake(KVConnectorHandshakeMetadata):
    fields: dict[str, str]
    row_ranges: list[RowRange]
    is_model_bounded: bool
    settings: dict[str, dict[str, str]]
    buffer_files: list[str]


@dataclass
class _Plan(OffloadingConnectorMetadata):
    # By request id: the adapter of each load that has one.
    adapters: dict[str, Adapter] = field(default_factory=dict)
    written_page_ids: list[list[int]] = field(default_factory=list)
    audited_pages: PagePairs = field(default_factory=list)


@dataclass
class _Report(KVConnectorWorkerMetadata):
    """A worker's status travels with its completed copies, so that no row is stored before it is known."""

    copies: Any
    status: WorkerStatus

    def aggregate(self, other: Self) -> "_Report":
        copies = (
            self.copies.aggregate(other.copies)
            if self.copies and other.copies
            else self.copies or other.copies
        )
        return _Report(copies, self.status.aggregate(other.status))


class _Metrics(OffloadPromMetrics):
    def observe(self, transfer_stats_data: dict[str, Any], engine_idx: int = 0) -> None:
        super().observe(transfer_stats_data, engine_idx)
        export_client_samples(self, transfer_stats_data, engine_idx)


class _Stats(OffloadingConnectorStats):
    def is_empty(self) -> bool:
        return CLIENTS_KEY not in self.data and bool(super().is_empty())


class KvfenceOffloadingConnector(OffloadingConnector):
    """Shares state between engines. vLLM creates one for its scheduler and one for each worker."""

    coverage = OFFLOADING_COVERAGE
    _scheduler_guard: SchedulerGuard

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        self._options = self.parse_options(vllm_config)
        check_configuration(vllm_config, kv_cache_config, self._options, OFFLOADING_COVERAGE)
        request_page_zeroing(kv_cache_config)
        self._is_decode_engine = has_consumer_sibling(vllm_config)
        self._pages_per_chunk = choose_pages_per_chunk(vllm_config, kv_cache_config, self._options)
        self._buffer_files = BufferFiles(Path(SHM_PATH), derive_buffer_id(vllm_config))
        super().__init__(_translate_config(vllm_config, self._pages_per_chunk), role, kv_cache_config)
        self._client: kvfence.Client | None = None
        # By request id: the adapters of the loads that the scheduler has planned, or that the worker runs.
        self._load_adapters: dict[str, Adapter] = {}
        self._failed_request_ids: set[str] = set()
        if role == KVConnectorRole.WORKER:
            self._worker_guard = WorkerGuard(
                vllm_config, constant_weights=self._options.constant_weights, is_stored_by_scheduler=True
            )
            self._handshake: _Handshake | None = None
        else:
            self._engine_scheduler = find_caller_variable("self", "Scheduler")
            install_chunk_filter()
            install_hit_filter(self.scheduler)
            install_limit_filter()
            install_restart_hook(vllm_config, lambda: self._scheduler_guard)
            (self._tier,) = self.scheduler.manager.secondary_tiers
            self._reservations = RowReservations(self.scheduler.manager.primary_tier.get_num_available_chunks)
            install_segment_hook(self._tier.start_next_segment)
            install_offer_filter(self.scheduler.manager, self._tier.is_cached)

    @staticmethod
    def parse_options(config: Any) -> Options:
        """Raise `ValueError` for an invalid setting."""
        return Options.parse(config.kv_transfer_config.kv_connector_extra_config, *TIER_SETTINGS)

    def shutdown(self) -> None:
        super().shutdown()
        self._buffer_files.close()
        if self._client:
            self._client.close()

    @classmethod
    def build_prom_metrics(cls, vllm_config: Any, *arguments: Any) -> Any:
        return _Metrics(_translate_config(vllm_config, 1), *arguments)

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> _Stats:
        return _Stats(data or {})

    def get_kv_connector_stats(self) -> Any:
        stats = super().get_kv_connector_stats()
        if self._client and (samples := self._sampler.take_sample()):
            stats = _Stats((stats or _Stats()).data)
            stats.data[CLIENTS_KEY] = samples
        return stats

    # The scheduler's hooks.

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], _Handshake]) -> None:
        """Derive one identity from all workers, because a row holds the state of all."""
        # The scheduler and every worker have mapped the buffer by now.
        self._buffer_files.unlink()
        config = self._vllm_config
        if len(metadata) != config.parallel_config.world_size:
            raise ValueError(
                f"kvfence received {len(metadata)} handshakes, expected {config.parallel_config.world_size}"
            )
        region = self.scheduler.manager.primary_tier._mmap_region
        claim_buffer(region, (each.buffer_files for each in metadata.values()))
        workers = [metadata[rank].fields for rank in sorted(metadata)]
        row_format = RowFormat.choose(self._tier.block_size_bytes)
        offloading = self._tier.offloading_config
        identity = kvfence.Identity(
            tenant=self._options.tenant,
            model_version=get_model_version(config, self._options),
            layout=f"vllm-rows-{_BLOCK_FORMAT}-{row_format.part_count}",
            block_tokens=max(group.tokens_per_block for group in offloading.groups) * self._pages_per_chunk,
            block_bytes=row_format.block_bytes,
            extras={
                **{name: merge_values([worker[name] for worker in workers]) for name in workers[0]},
                "rows": compute_digest(offloading.groups, offloading.cache, offloading.replicated_layout),
            },
        )
        _logger.info("kvfence is a tier of the host buffer, with %r", identity)
        self._client = self._options.settings.create_client()
        describe_extras(self._client, identity.extras, metadata[min(metadata)].settings)
        self._prefill_meter = PrefillMeter(self._engine_scheduler, self._client, identity, len(metadata))
        self._scheduler_guard = create_scheduler_guard(
            config,
            self._kv_cache_manager,
            self._options,
            is_model_bounded=all(each.is_model_bounded for each in metadata.values()),
            is_decode_engine=self._is_decode_engine,
        )
        self._sampler = ClientSampler(self._client, "scheduler", self._scheduler_guard.status)
        rows = RowClient(self._client, identity, row_format, self._tier.buffer)
        row_times = RowTimes(self.scheduler.manager.primary_tier, self._scheduler_guard.page_times)
        ranges = [each for handshake in metadata.values() for each in handshake.row_ranges]
        row_checker = RowChecker(self._tier.buffer, row_format.row_bytes, ranges)
        windows = {
            each.group_idx: each.sliding_window_size_in_chunks
            for each in self.scheduler.config.kv_group_configs
        }
        timeout = self._options.get_transfer_timeout(row_format.block_bytes)
        outdated_state = OutdatedState(self._client, identity, timeout)
        self._tier.connect(
            rows, row_times, row_checker, outdated_state, self._scheduler_guard, self._options, windows
        )
        self._audits = AuditRequests(
            self._engine_scheduler, identity, self._options, self._scheduler_guard, len(metadata)
        )

    def on_new_request(self, request: Any) -> None:
        self._scheduler_guard.add_request(request)
        super().on_new_request(request)
        if self._scheduler_guard.is_bypassing(request):
            # Its rows would only displace others from the host buffer.
            self.scheduler._req_status[request.request_id].max_offload_tokens = 0
        self._tier.add_request(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> Any:
        """The host buffer defers a request for another one's load without asking the tier."""
        names = self._tier.list_loadable_names(request.request_id, num_computed_tokens)
        if not self._reservations.reserve_rows(request.request_id, names):
            return None, False
        result = super().get_num_new_matched_tokens(request, num_computed_tokens)
        if result[0] is None and self._tier.has_waited_too_long(request.request_id):
            self._failed_request_ids.add(request.request_id)
            result = super().get_num_new_matched_tokens(request, num_computed_tokens)
        if result[0] == 0:
            is_full = not self.scheduler.manager.primary_tier.get_num_available_chunks()
            if is_full and self._tier.may_wait_for_rows(request, num_computed_tokens):
                return None, False
            self._reservations.release_rows(request.request_id)
        return result

    def _max_loadable_tokens(self, request: Any, num_computed_tokens: int) -> int | None:
        """The host buffer holds rows from the cache, so the guard applies to its hits too."""
        guard = self._scheduler_guard
        if (
            request.request_id in self._failed_request_ids
            or not guard.may_load()
            or not guard.is_cacheable(request)
        ):
            return 0
        token_count: int | None = super()._max_loadable_tokens(request, num_computed_tokens)
        return token_count

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._scheduler_guard.confirm_load(request, num_external_tokens)
        if num_external_tokens and request.lora_request:
            # vLLM can defer this call, and the adapter may have been replaced since the lookup.
            unknown = Adapter(0, b"")
            self._load_adapters[request.request_id] = self._scheduler_guard.find_adapter(request) or unknown
        super().update_state_after_alloc(request, blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> _Plan:
        page_ids = self._scheduler_guard.list_written_pages(scheduler_output.num_scheduled_tokens)
        self._scheduler_guard.finish_schedule(scheduler_output.num_scheduled_tokens)
        self._failed_request_ids -= scheduler_output.finished_req_ids
        for request_id in (*scheduler_output.finished_req_ids, *scheduler_output.num_scheduled_tokens):
            self._reservations.release_rows(request_id)
        self._reservations.finish_step()
        self._prefill_meter.start_step(scheduler_output)
        loaded_blocks = {}
        for request_id in scheduler_output.num_scheduled_tokens:
            if block_indices := self._tier.list_loaded_blocks(request_id):
                loaded_blocks[request_id] = block_indices
            self._tier.report_request(request_id)
        adapters, self._load_adapters = self._load_adapters, {}
        fields = vars(super().build_connector_meta(scheduler_output))
        pairs = self._audits.plan_step(scheduler_output.num_scheduled_tokens, loaded_blocks)
        return _Plan(**fields, adapters=adapters, written_page_ids=page_ids, audited_pages=pairs)

    def update_connector_output(self, connector_output: Any) -> None:
        self._failed_request_ids.update(
            each for each in connector_output.failed_recving if self._tier.has_request(each)
        )
        if report := connector_output.kv_connector_worker_meta:
            self._scheduler_guard.apply_status(report.status)
            self._audits.apply_comparisons(report.status.comparisons)
            connector_output = copy.copy(connector_output)
            connector_output.kv_connector_worker_meta = report.copies
        super().update_connector_output(connector_output)

    def reset_cache(self) -> bool:
        self._scheduler_guard.handle_cache_reset()
        return bool(super().reset_cache())

    # The workers' hooks.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        super().register_kv_caches(kv_caches)
        self._kv_caches = kv_caches

    def get_handshake_metadata(self) -> _Handshake:
        """vLLM calls this on all ranks at once, after its configuration is final."""
        if self._handshake is None:
            self._worker_guard.install_hooks()
            flush_stores_before_zeroing()
            self._handshake = _Handshake(
                describe_worker(self._vllm_config, self._kv_cache_config, self._kv_caches),
                list_row_ranges(self.connector_worker, self._kv_caches),
                self._worker_guard.is_model_bounded,
                list_settings(self._vllm_config),
                list_mapped_files(self.connector_worker.worker._endpoint._mmap_region),
            )
        return self._handshake

    def start_load_kv(self, forward_context: Any, **keywords: Any) -> None:
        plan = self._get_connector_metadata()
        if plan.load_jobs or plan.store_jobs or plan.jobs_to_flush:
            self._worker_guard.sample_weights()
        self._load_adapters.update(plan.adapters)
        super().start_load_kv(forward_context, **keywords)

    def wait_for_save(self) -> None:
        """The copies of this step's pages start later, so the status precedes their completion."""
        page_ids = self._get_connector_metadata().written_page_ids
        if not are_pages_finite(self._vllm_config, self._kv_cache_config, self._kv_caches, page_ids):
            self._worker_guard.record_non_finite_state()
        if pairs := self._get_connector_metadata().audited_pages:
            self._worker_guard.record_comparison(
                compare_pages(self._vllm_config, self._kv_cache_config, self._kv_caches, pairs)
            )
        super().wait_for_save()

    def get_transfer_results(self, finished_req_ids: set[str]) -> Any:
        """Fail the loads that the scheduler planned before it learned of changed weights."""
        results = super().get_transfer_results(finished_req_ids)
        for request_id in results.finished_recving:
            if not self._worker_guard.may_load(self._load_adapters.pop(request_id, None)):
                results.failed_recving.add(request_id)
        return results

    def build_connector_worker_meta(self) -> _Report | None:
        if copies := super().build_connector_worker_meta():
            self._worker_guard.poll_other_ranks()
        report = _Report(copies, self._worker_guard.take_status())
        return report if report.copies or report.status != WorkerStatus() else None


def choose_pages_per_chunk(config: Any, kv_cache_config: Any, options: Options) -> int:
    """Return the pages of each group that form one chunk."""
    groups = list_groups(kv_cache_config)
    page_tokens = max(group.page_tokens for group in groups)
    if any(group.kind == MAMBA for group in groups):
        # vLLM keeps a Mamba state only at the end of some pages, so larger chunks would rarely have one.
        if options.block_tokens not in (None, page_tokens):
            raise ValueError(
                f"block_tokens is {options.block_tokens}, expected {page_tokens} with Mamba layers"
            )
        return 1
    row_bytes = kv_cache_config.max_stage_bytes_per_block * config.parallel_config.world_size
    return choose_pages_per_block(options.block_tokens, page_tokens, row_bytes)


def _translate_config(config: Any, pages_per_chunk: int) -> Any:
    """Return a copy of `config` with the settings of `OffloadingConnector`, which users cannot change."""
    translated = copy.copy(config)
    translated.kv_transfer_config = copy.copy(config.kv_transfer_config)
    translated.kv_transfer_config.engine_id = derive_buffer_id(config)
    translated.kv_transfer_config.kv_connector_extra_config = {
        "spec_name": "TieringOffloadingSpec",
        "cpu_bytes_to_use": KvfenceOffloadingConnector.parse_options(config).host_buffer_bytes,
        "blocks_per_chunk": pages_per_chunk,
        "offload_prompt_only": False,
        # Routers need the tokens and the parent of each chunk.
        "self_describing_kv_events": bool(get_setting(config, "kv_events_config.enable_kv_cache_events")),
        "secondary_tiers": [
            {"type": "KvfenceTier", "module_path": "kvfence.adapters.vllm.tier", "is_managed": True}
        ],
    }
    return translated
