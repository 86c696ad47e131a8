"""LMCache's vLLM connector, with the engine's identity in the model name of every key.

The plugin in the LMCache server sees only keys, and that server outlives its engines. A setting of the plugin
would be stale after an engine restarts with other weights.
"""

# LMCache's and vLLM's classes are untyped where they are not installed.
# mypy: allow-subclassing-any

import math
import os
import re
import sys
import time
import uuid
from dataclasses import dataclass, field
from typing import Any

from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPWorkerMetadata
from lmcache.integration.vllm.lmcache_mp_metrics import LMCacheMPConnectorStats, LMCacheMPPromMetrics
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorHandshakeMetadata, KVConnectorRole

from kvfence.adapters.allowlist import SERVE_SETTING, Refusals
from kvfence.adapters.common import compute_digest, find_caller_variable
from kvfence.adapters.lmcache.chunk_times import LOAD_OPTION, STATE_TIME_OPTION
from kvfence.adapters.lmcache.connector import LIBRARY_RELEASES, VLLM_RELEASES
from kvfence.adapters.lmcache.cutoff import CutoffPoller
from kvfence.adapters.lmcache.lock_leases import LEASE_OPTION, LeaseHolder
from kvfence.adapters.lmcache.lookups import AbortedLookups, discard_lookups
from kvfence.adapters.lmcache.pins import PagePins, PendingTransfers
from kvfence.adapters.lmcache.plugin import create_key_model_name
from kvfence.adapters.lmcache.server_monitor import ServerMonitor
from kvfence.adapters.releases import FATAL_SETTING, VERIFIED_SETTING
from kvfence.adapters.state_time import PortableTime
from kvfence.adapters.vllm import groups
from kvfence.adapters.vllm.acceptance import Coverage, check_configuration
from kvfence.adapters.vllm.identity import describe_worker
from kvfence.adapters.vllm.lora_restarts import install_restart_hook
from kvfence.adapters.vllm.messages import WorkerStatus
from kvfence.adapters.vllm.metrics import CLIENTS_KEY, ClientSampler, export_client_samples
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.scheduler_guard import create_scheduler_guard
from kvfence.adapters.vllm.state_dtypes import get_attention_dtype
from kvfence.adapters.vllm.worker_guard import WorkerGuard
from kvfence.adapters.vllm.written_pages import are_pages_finite
from kvfence.adapters.vllm.zeroing import request_page_zeroing

_USE_VLLM_ADAPTER = "use kvfence's vLLM connectors instead of LMCache"
_COVERAGE = Coverage(
    releases=VLLM_RELEASES,
    group_kinds=[groups.FULL_ATTENTION],
    group_remedy=_USE_VLLM_ADAPTER,
    restrictions={
        "speculative_config.method": ([None], _USE_VLLM_ADAPTER),
        "parallel_config.pipeline_parallel_size": ([1], _USE_VLLM_ADAPTER),
    },
)
_OWN_SETTINGS = ("verified_model_type", "constant_weights", VERIFIED_SETTING, FATAL_SETTING, SERVE_SETTING)
_LMCACHE_SETTINGS = tuple(
    f"lmcache.mp.{name}"
    for name in (
        *("host", "port", "server_urls", "mq_timeout", "heartbeat_interval", "nonblocking_lookup_status"),
        *("mp_transfer_mode", "isolated_ipc", "use_vmm_api", "hash_algorithm", "save_decode_cache"),
    )
)
# LMCache raises in the scheduler for any other salt, and not every endpoint of vLLM refuses one.
_SALT_PATTERN = re.compile(r"[^@/\\\0\ud800-\udfff]{0,128}")


@dataclass
class _Handshake(KVConnectorHandshakeMetadata):
    model_name: str
    is_model_bounded: bool


@dataclass
class _WorkerMetadata(LMCacheMPWorkerMetadata):
    """LMCache reads `completed_store_requests` only with `lazy_offload`, so it carries the released pins."""

    status: WorkerStatus = field(default_factory=WorkerStatus)

    def aggregate(self, other: "_WorkerMetadata") -> "_WorkerMetadata":
        return _WorkerMetadata(**vars(super().aggregate(other)), status=self.status.aggregate(other.status))


class _Stats(LMCacheMPConnectorStats):
    def aggregate(self, other: Any) -> Any:
        self.data[CLIENTS_KEY] = self.data.get(CLIENTS_KEY, {}) | other.data.get(CLIENTS_KEY, {})
        return super().aggregate(other)

    def is_empty(self) -> bool:
        return not self.data.get(CLIENTS_KEY) and bool(super().is_empty())


class _Metrics(LMCacheMPPromMetrics):
    def observe(self, transfer_stats_data: dict[str, Any], engine_idx: int = 0) -> None:
        super().observe(transfer_stats_data, engine_idx)
        export_client_samples(self, transfer_stats_data, engine_idx)


class KvfenceLMCacheConnector(LMCacheMPConnector):
    """The class that vLLM's `kv_connector` names when the LMCache server stores in kvfence."""

    coverage = _COVERAGE

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        _check_settings(vllm_config.kv_transfer_config.kv_connector_extra_config, kv_cache_config)
        self._options = self.parse_options(vllm_config)
        check_configuration(vllm_config, kv_cache_config, self._options, _COVERAGE)
        request_page_zeroing(kv_cache_config)
        super().__init__(vllm_config, role, kv_cache_config)
        self._page_tokens = groups.list_groups(kv_cache_config)[0].page_tokens
        # The forward passes that the scheduler has planned, or that the worker has completed without a gap.
        self._forward_count = 0
        self._sampler = ClientSampler(None, "scheduler")
        # The requests for which vLLM's scheduler expects `finished_recving`, or `finished_sending`.
        self._loading_request_ids: set[str] = set()
        self._sending_request_ids: set[str] = set()
        self._leases: LeaseHolder | None = None
        if role == KVConnectorRole.WORKER:
            # By request id: the pages of a local hit that a running load lists, but does not write.
            self._skipped_page_ids: dict[str, list[int]] = {}
            # The scheduler's time of the last plan whose forward pass wrote NaN or infinity.
            self._non_finite_time = -math.inf
            self._worker_guard = WorkerGuard(vllm_config, constant_weights=self._options.constant_weights)
        else:
            install_restart_hook(vllm_config, lambda: self._scheduler_guard)

    @staticmethod
    def parse_options(config: Any) -> Options:
        """Raise `ValueError` for an invalid value of one of kvfence's settings."""
        values = config.kv_transfer_config.kv_connector_extra_config
        # The tenant is a setting of the plugin.
        own_values = {name: values[name] for name in _OWN_SETTINGS if name in values}
        return Options.parse(own_values | {"tenant": "unused"})

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> _Metrics:
        return _Metrics(*arguments)

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> _Stats:
        return _Stats(data or {})

    def get_kv_connector_stats(self) -> _Stats | None:
        stats, samples = super().get_kv_connector_stats(), self._sampler.take_sample()
        return _Stats({**(stats.data if stats else {}), CLIENTS_KEY: samples}) if stats or samples else None

    # The scheduler's hooks.

    def set_xfer_handshake_metadata(self, metadata: dict[int, Any]) -> None:
        """Take the name from the workers: only they know their devices and attention kernels."""
        self.scheduler_adapter.model_name = metadata[0].model_name
        self._scheduler_guard = create_scheduler_guard(
            self._vllm_config,
            self._kv_cache_manager,
            self._options,
            "lmcache",
            is_model_bounded=all(each.is_model_bounded for each in metadata.values()),
            stores_before_report=len(metadata) > 1,
        )
        self._sampler = ClientSampler(None, "scheduler", self._scheduler_guard.status)
        self._pins = PagePins(self._kv_cache_manager.block_pool, len(metadata))
        (client,) = self.scheduler_adapter.req_clients.values()
        self._cutoff = CutoffPoller(client)
        self._aborted_lookups = AbortedLookups(self.scheduler_adapter)
        ServerMonitor(self.scheduler_adapter, client, lambda: discard_lookups(self.scheduler_adapter))
        self._leases = LeaseHolder(self.scheduler_adapter, self._loading_request_ids)

    def on_new_request(self, request: Any) -> None:
        self._scheduler_guard.add_request(request, _find_bypass_reason(request))
        self._cutoff.start_query()
        super().on_new_request(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> Any:
        """LMCache loads with every role."""
        if self._vllm_config.kv_transfer_config.is_kv_consumer:
            return super().get_num_new_matched_tokens(request, num_computed_tokens)
        tracker = self._get_or_create_request_tracker(request)
        tracker.num_vllm_hit_tokens = num_computed_tokens
        return 0, False

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._scheduler_guard.confirm_load(request, num_external_tokens)
        if num_external_tokens:
            self._loading_request_ids.add(request.request_id)
        super().update_state_after_alloc(request, blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        page_ids = self._scheduler_guard.list_written_pages(scheduler_output.num_scheduled_tokens)
        self._scheduler_guard.finish_schedule(scheduler_output.num_scheduled_tokens)
        self._aborted_lookups.release_locks()
        metadata = super().build_connector_meta(scheduler_output)
        metadata.requests = [each for each in metadata.requests if self._prepare_transfer(each)]
        if self._is_disabled():
            _invalidate_keys(metadata.requests)
        metadata.written_page_ids, metadata.plan_time = page_ids, time.monotonic()
        metadata.previous_forward_count = self._forward_count
        self._forward_count += bool(scheduler_output.num_scheduled_tokens)
        metadata.forward_count = self._forward_count
        for transfer in metadata.requests:
            transfer.pin_id = self._pins.pin_pages(transfer.op.flat_block_ids)
        return metadata

    def update_connector_output(self, connector_output: Any) -> None:
        if metadata := connector_output.kv_connector_worker_meta:
            self._pins.release_pages(metadata.completed_store_requests)
            self._scheduler_guard.apply_status(metadata.status)
        self._loading_request_ids.difference_update(connector_output.finished_recving or ())
        sent_ids = self._sending_request_ids.intersection(connector_output.finished_sending or ())
        self._sending_request_ids -= sent_ids
        connector_output.finished_sending = sent_ids
        super().update_connector_output(connector_output)

    def request_finished(self, request: Any, block_ids: list[int]) -> Any:
        if request.request_id not in self.request_trackers:
            # With `cached_token_stats`, LMCache raises for a request that ends before its first lookup.
            self._get_or_create_request_tracker(request)
        self._scheduler_guard.remove_request(request.request_id)
        self._aborted_lookups.add_tracker(self.request_trackers[request.request_id])
        is_sending, parameters = super().request_finished(request, block_ids)
        # LMCache reports a request that ends during its load twice, and vLLM raises at the second report.
        is_sending = is_sending and request.request_id not in self._loading_request_ids
        if is_sending:
            self._sending_request_ids.add(request.request_id)
        return is_sending, parameters

    def has_pending_push_work(self) -> bool:
        """vLLM runs steps without requests while this holds."""
        return self._aborted_lookups.has_pending_lookups()

    def reset_cache(self) -> Any:
        if self.role == KVConnectorRole.SCHEDULER:
            self._scheduler_guard.handle_cache_reset()
        return super().reset_cache()

    def shutdown(self) -> None:
        leases, self._leases = self._leases, None
        if leases:
            leases.end_leases()
        super().shutdown()

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        old_tracker = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        may_use_cache = not self._is_disabled() and self._scheduler_guard.is_cacheable(request)
        if tracker is not old_tracker and not may_use_cache:
            # LMCache has no way to skip a request's lookup, but under a new salt it finds nothing.
            tracker.cache_salt, tracker.max_offload_tokens = uuid.uuid4().hex, 0
            # The server would interpret the caller's options.
            tracker.request_configs = None
        return tracker

    def _is_disabled(self) -> bool:
        return not (self._scheduler_guard.may_load() or self._scheduler_guard.may_store())

    def _prepare_transfer(self, transfer: Any) -> bool:
        """Add the options that the plugin reads, and return whether the transfer may run."""
        options = transfer.request_configs = dict(transfer.request_configs or {})
        options.pop(LEASE_OPTION, None)
        if transfer.direction != "STORE":
            options[LOAD_OPTION] = True
            if self._leases:
                options[LEASE_OPTION] = self._leases.lease_seconds
            return True
        page_times = self._scheduler_guard.page_times
        state_time = transfer.state_time = page_times.get_request_time(transfer.request_id)
        if self._cutoff.is_outdated(state_time) or self._scheduler_guard.may_depend_on_nan(state_time):
            page_times.evict_pages(state_time)
            return False
        options[STATE_TIME_OPTION] = list(PortableTime.from_state_time(state_time))
        # After a failed load, LMCache still counts the tokens that it expected as computed.
        computed_tokens = self.request_trackers[transfer.request_id].num_engine_computed_tokens
        return transfer.op.end <= computed_tokens and self._scheduler_guard.may_store()

    # The workers' hooks.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        config, self._layer_tensors = self._vllm_config, kv_caches
        # The fields include the parallel sizes, so LMCache's worker index identifies the shard.
        fields = describe_worker(config, self._kv_cache_config, kv_caches)
        transfer_mode = config.kv_transfer_config.get_from_extra_config(
            "lmcache.mp.mp_transfer_mode", os.environ.get("LMCACHE_MP_TRANSFER_MODE", "auto")
        )
        digest = compute_digest(fields, transfer_mode, self.worker_adapter.lmcache_tokens_per_chunk)
        dtype = get_attention_dtype(config, groups.list_groups(self._kv_cache_config)[0].specs)
        self.worker_adapter.model_name = create_key_model_name(config.model_config.model, digest, dtype)
        super().register_kv_caches(kv_caches)
        self._pending_transfers = PendingTransfers(self.worker_adapter)

    def get_handshake_metadata(self) -> _Handshake:
        """vLLM calls this after its warm-up."""
        self._worker_guard.install_hooks()
        return _Handshake(self.worker_adapter.model_name, self._worker_guard.is_model_bounded)

    def start_load_kv(self, forward_context: Any, **keywords: Any) -> None:
        transfers = self._get_connector_metadata().requests
        if transfers:
            self._worker_guard.sample_weights()
        if not self._worker_guard.may_load(None):
            _invalidate_keys(transfers)
        super().start_load_kv(forward_context, **keywords)

    def wait_for_save(self) -> None:
        """Store nothing once a forward pass has failed, because later ones read its incomplete pages.

        vLLM also calls this while the exception leaves the step, and runs the steps that are already queued.
        """
        metadata = self._get_connector_metadata()
        if sys.exception() is None and metadata.previous_forward_count == self._forward_count:
            self._forward_count = metadata.forward_count
            self._check_written_pages(metadata)
            if metadata.requests:
                self._worker_guard.poll_other_ranks()
            if self._worker_guard.may_store(None):
                super().wait_for_save()

    def _check_written_pages(self, metadata: Any) -> None:
        """The scheduler plans the stores of this step, and of the queued ones, before it gets the status."""
        page_ids = metadata.written_page_ids
        if not are_pages_finite(self._vllm_config, self._kv_cache_config, self._layer_tensors, page_ids):
            self._non_finite_time = metadata.plan_time
            self._worker_guard.record_non_finite_state()
        stores = [each for each in metadata.requests if each.direction == "STORE"]
        _invalidate_keys([each for each in stores if each.state_time <= self._non_finite_time])

    def get_transfer_results(self, finished_req_ids: set[str]) -> Any:
        transfers = self._get_connector_metadata().requests
        self._pending_transfers.add_transfers(transfers)
        for transfer in (each for each in transfers if each.direction == "RETRIEVE"):
            page_count = transfer.op.skip_first_n_tokens // self._page_tokens
            self._skipped_page_ids[transfer.request_id] = transfer.op.flat_block_ids[:page_count]
        results = super().get_transfer_results(finished_req_ids)
        # vLLM zeroes the invalid pages of a failed load, although other requests read the skipped ones.
        self.worker_adapter.error_block_ids.difference_update(*self._skipped_page_ids.values())
        for request_id in results.finished_recving:
            self._skipped_page_ids.pop(request_id, None)
        return results

    def build_connector_worker_meta(self) -> Any:
        metadata = super().build_connector_worker_meta() or LMCacheMPWorkerMetadata({})
        metadata.completed_store_requests |= dict.fromkeys(self._pending_transfers.take_ended_pin_ids(), 1)
        return _WorkerMetadata(**vars(metadata), status=self._worker_guard.take_status())


def _find_bypass_reason(request: Any) -> str | None:
    """LMCache's key covers the tokens and the salt, but no LoRA adapter, and media only by name."""
    # vLLM discards the hit of a request that needs all its logits, while LMCache still expects to load it.
    for name in ("lora_request", "mm_features", "skip_reading_prefix_cache"):
        if getattr(request, name, None):
            return name
    # LMCache ignores vLLM's token limits, and a bypass satisfies both.
    options = request.kv_transfer_params if isinstance(request.kv_transfer_params, dict) else {}
    if any(options.get(name) is not None for name in ("max_load_tokens", "max_offload_tokens")):
        return "kv_transfer_params"
    return None if _SALT_PATTERN.fullmatch(str(request.cache_salt)) else "cache_salt"


def _invalidate_keys(transfers: list[Any]) -> None:
    """Make planned loads fail, so that vLLM computes their pages. Without an answer it would wait forever."""
    for transfer in transfers:
        transfer.cache_salt = uuid.uuid4().hex


def _check_settings(values: dict[str, Any], kv_cache_config: Any) -> None:
    LIBRARY_RELEASES.require_accepted(values)
    refusals = Refusals("LMCache")
    names = (*_OWN_SETTINGS, LIBRARY_RELEASES.setting_name, *_LMCACHE_SETTINGS)
    for name in values:
        refusals.require_one_of("a setting", name, names, "remove it")
    urls = values.get("lmcache.mp.server_urls") or []
    refusals.refuse_if(
        sum(bool(url.strip()) for url in (urls.split(",") if isinstance(urls, str) else urls)) > 1,
        "lmcache.mp.server_urls names several servers, whose ranks have the same keys",
        "use one LMCache server for each engine",
    )
    refusals.refuse_if(
        find_caller_variable("self", "MultiConnector") is not None,
        "it is a child of MultiConnector",
        _USE_VLLM_ADAPTER,
    )
    group_count = len(kv_cache_config.kv_cache_groups)
    refusals.require_one_of("the number of KV cache groups", group_count, [1], _USE_VLLM_ADAPTER)
    refusals.raise_if_any()
