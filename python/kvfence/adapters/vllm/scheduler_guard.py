"""Decides, in the scheduler, whether the engine's pages and a request's hashes mean what the identity says.

`request` is a `vllm.v1.request.Request` and `cache_manager` a `KVCacheManager`.
"""

import logging
import math
import time
import uuid
from collections import Counter
from collections.abc import Callable, Container, Mapping
from typing import Any

from kvfence.adapters.audits import FAILED_AUDIT, Quarantine
from kvfence.adapters.common import find_caller_variable
from kvfence.adapters.quantization import HIDDEN_OVERFLOW
from kvfence.adapters.status import WEIGHTS_CHANGED, AdapterStatus
from kvfence.adapters.vllm.content import escape_media_names, name_media_by_content
from kvfence.adapters.vllm.messages import RESET_METHOD, Adapter, WorkerStatus
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.overflow_policy import OverflowPolicy
from kvfence.adapters.vllm.page_times import PageTimes
from kvfence.adapters.vllm.requests import (
    discard_malformed_options,
    discard_position_delta,
    find_bypass_reason,
    isolate_request,
)

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")

_MAX_ADAPTER_COUNT = 1 << 16
_NO_QUANTIZER = OverflowPolicy()


class SchedulerGuard:
    """Both connectors consult one.

    `can_hash_media` states that requests carry their processed media, and `is_decode_engine` that another
    connector loads a prefill engine's state. An engine whose experts span data-parallel replicas has
    `disable_replicas`, which turns the cache off in all of them.
    """

    def __init__(
        self,
        cache_manager: Any,
        options: Options,
        *,
        may_load: bool = True,
        may_store: bool = True,
        can_hash_media: bool = True,
        is_decode_engine: bool = False,
        overflow_policy: OverflowPolicy = _NO_QUANTIZER,
        adapter_name: str = "vllm",
        disable_replicas: Callable[[], object] | None = None,
    ) -> None:
        self.status = AdapterStatus(adapter_name)
        self.page_times = PageTimes(cache_manager)
        self.quarantine = Quarantine()
        # The index of a request's root in its `block_hashes`. `AuditRequests` sets it.
        self.root_hash_index = 0
        self._cache_manager = cache_manager
        self._options = options
        self._may_load = may_load
        self._may_store = may_store
        self._can_hash_media = can_hash_media
        self._is_decode_engine = is_decode_engine
        self._overflow_policy = overflow_policy
        self._disable_replicas = disable_replicas
        # The requests whose written pages the workers check.
        self._unbounded_request_ids: set[str] = set()
        # When a worker last reported NaN or infinity.
        self._non_finite_time = -math.inf
        self._adapters = _AdapterTable()
        self._bypassing_request_ids: set[str] = set()
        # By LoRA id: the number of replacements. By request id: that number when it got its hashes.
        self._adapter_versions: Counter[int] = Counter()
        self._request_adapter_versions: dict[str, int] = {}
        # By request id: the first token that this step's forward pass is to write, and the request's pages.
        self._allocations: dict[str, tuple[int, list[list[Any]]]] = {}
        # By request id: the tokens of a local hit, which the first token in `_allocations` omits.
        self._hit_token_counts: dict[str, int] = {}
        # By request id: the tokens for which vLLM expects a load from some connector.
        self._external_token_counts: dict[str, int] = {}
        self._allocate_slots = cache_manager.allocate_slots
        cache_manager.allocate_slots = self._record_allocation
        # vLLM tells a connector of a reset only on request.
        self._reset_prefix_cache = cache_manager.block_pool.reset_prefix_cache
        cache_manager.block_pool.reset_prefix_cache = self._record_reset
        if overflow_policy.excludes_all_requests():
            self._disable_cache(HIDDEN_OVERFLOW, "a quantizer could hide an overflow, as a worker has logged")

    def may_load(self) -> bool:
        """Return whether the cache's blocks are still valid in this engine."""
        return self._may_load

    def may_store(self) -> bool:
        """Return whether each page that a finished step has read or written is valid under the identity."""
        return self._may_store

    def may_depend_on_nan(self, state_time: float) -> bool:
        """Return whether state of `state_time` may be finite but wrong. A local hit inherits the time."""
        return state_time <= self._non_finite_time

    def add_request(self, request: Any, bypass_reason: str | None = None) -> None:
        """Call it before any other use of `request.block_hashes`. A connector can add its own reason."""
        self._record_adapter_version(request)
        if discard_malformed_options(request):
            bypass_reason = "kv_transfer_params"
        bypass_reason = self._check_request(request, bypass_reason)
        if not bypass_reason and self._is_quarantined(request):
            bypass_reason = FAILED_AUDIT
        if bypass_reason:
            self._start_bypass(request, bypass_reason)
            escape_media_names(request)
            self._discard_position_delta(request)
        if bypass_reason or request.mm_features:
            request.block_hashes.clear()
            request.update_block_hashes()

    def _is_quarantined(self, request: Any) -> bool:
        if not self.quarantine or len(request.block_hashes) <= self.root_hash_index:
            return False
        return request.block_hashes[self.root_hash_index] in self.quarantine

    def _record_adapter_version(self, request: Any) -> None:
        # With `load_inplace`, each step reloads the adapter, so requests could restart each other forever.
        if (lora_request := request.lora_request) and not lora_request.load_inplace:
            version = self._adapter_versions[lora_request.lora_int_id]
            self._request_adapter_versions[request.request_id] = version

    def _start_bypass(self, request: Any, reason: str) -> None:
        if not self.is_bypassing(request):
            self.status.record_bypass(reason)
            self._bypassing_request_ids.add(request.request_id)
        if request.lora_request:
            # vLLM's hashes cover only the name and the path. A request without a version shares no pages.
            version = self._request_adapter_versions.get(request.request_id, uuid.uuid4())
            reason = f"{reason} {request.lora_request.lora_int_id} {version}"
        isolate_request(request, reason)

    def _discard_position_delta(self, request: Any) -> None:
        if not self._is_decode_engine:
            discard_position_delta(request)

    def _check_request(self, request: Any, bypass_reason: str | None) -> str | None:
        try:
            if bypass_reason := find_bypass_reason(request) or bypass_reason:
                return bypass_reason
            if self._overflow_policy.may_hide_overflow(request):
                if not self._overflow_policy.do_pages_show_overflow:
                    return HIDDEN_OVERFLOW
                self._unbounded_request_ids.add(request.request_id)
            # Another replica applies to these tokens whichever adapter it has in the slot of this one.
            if request.lora_request and (
                self._disable_replicas or not self._adapters.add_name(request.lora_request)
            ):
                return "lora_request"
            if request.mm_features:
                if not self._can_hash_media:
                    return "mm_features"
                try:
                    name_media_by_content(request)
                except TypeError:
                    return "mm_features"
        except Exception:
            # An exception would end the engine and all its requests.
            _logger.exception("kvfence could not check request %s", request.request_id)
            return "error"
        return None

    def remove_request(self, request_id: str) -> None:
        """Forget a request for which no transfer will start."""
        self.page_times.remove_request(request_id)
        self._bypassing_request_ids.discard(request_id)
        self._unbounded_request_ids.discard(request_id)
        self._external_token_counts.pop(request_id, None)
        self._request_adapter_versions.pop(request_id, None)

    def is_bypassing(self, request: Any) -> bool:
        """Return whether `request` never loads or stores, and no cacheable one hits its pages."""
        return request.request_id in self._bypassing_request_ids

    def is_cacheable(self, request: Any) -> bool:
        """Return whether the hashes of `request` and `find_adapter` determine its state. This can change."""
        if self.is_bypassing(request) or self._is_quarantined(request):
            return False
        return not request.lora_request or self.find_adapter(request) is not None

    def find_adapter(self, request: Any) -> Adapter | None:
        """Return the LoRA adapter of `request` if it has one whose content is known."""
        return self._adapters.find_adapter(request.lora_request) if request.lora_request else None

    def record_replacements(self, adapter_ids: set[int]) -> None:
        """Advance the version of each LoRA adapter in `adapter_ids`. Call it once for each `WorkerStatus`."""
        self._adapter_versions.update(adapter_ids)

    def has_replaced_adapter(self, request: Any) -> bool:
        """Return whether the hashes of `request` may stand for other LoRA weights than the workers have."""
        version = self._request_adapter_versions.get(request.request_id)
        if version is None:
            return False
        if version != self._adapter_versions[request.lora_request.lora_int_id]:
            return True
        return not self.is_bypassing(request) and self._adapters.is_ambiguous(request.lora_request)

    def isolate_restarted_request(self, request: Any) -> None:
        """Make `request`, which has no pages, bypass the cache and hit no pages of other LoRA weights."""
        self._record_adapter_version(request)
        self._start_bypass(request, "lora_request")
        request.block_hashes.clear()
        request.update_block_hashes()

    def confirm_load(self, request: Any, token_count: int) -> None:
        """Record that this connector loads `token_count` tokens into the pages that `request` just got."""
        is_foreign = self._external_token_counts.pop(request.request_id, 0) != token_count
        # The source may run other weights. Only the pages of a bypassing request are hidden from later ones.
        if is_foreign and not self.is_bypassing(request):
            self._may_store = False
            self._report_disabled(
                "foreign_state", "kvfence stores nothing: another connector has loaded unverified state"
            )

    def list_written_pages(self, scheduled_token_counts: Mapping[str, int]) -> list[list[int]]:
        """Return, by KV cache group, the pages that the workers must check. Call it before `finish_schedule`.

        A pass with one token of a request has no earlier token to which it could spread NaN.
        """
        if not (self._unbounded_request_ids and self._may_store):
            return []
        managers = self._cache_manager.coordinator.single_type_managers
        page_ids: list[list[int]] = [[] for _ in managers]
        for request_id, (first_token, page_tables) in self._allocations.items():
            if request_id in self._unbounded_request_ids and scheduled_token_counts.get(request_id, 0) > 1:
                first_token += self._hit_token_counts[request_id]
                for ids, manager, pages in zip(page_ids, managers, page_tables, strict=True):
                    # `first_token` can count draft tokens that a step in flight will reject.
                    first_page = max(0, first_token // manager.block_size - 1)
                    ids += [page.block_id for page in pages[first_page:] if not page.is_null]
        return page_ids if any(page_ids) else []

    def finish_schedule(self, scheduled_request_ids: Container[str]) -> None:
        """Remove the pages that no forward pass will write from vLLM's local prefix index.

        vLLM indexes a chunk's pages when it allocates them, and keeps the entries if it then preempts the
        request in the same step. Such a step admits no request, so nothing has hit those entries yet.
        """
        for request_id, (first_token, page_tables) in self._allocations.items():
            if request_id not in scheduled_request_ids:
                managers = self._cache_manager.coordinator.single_type_managers
                self._cache_manager.evict_blocks(
                    {
                        page.block_id
                        for manager, pages in zip(managers, page_tables, strict=True)
                        for page in pages[first_token // manager.block_size :]
                        if not page.is_null
                    }
                )
        self._allocations.clear()
        self._hit_token_counts.clear()

    def apply_status(self, status: WorkerStatus) -> None:
        """Take note of the workers' weights and pages."""
        if status.has_non_finite_state:
            self._non_finite_time = time.monotonic()
            _logger.warning(
                "a forward pass wrote NaN or infinity, so kvfence stores none of the earlier state"
            )
        if status.has_changed_weights:
            self._disable_cache(WEIGHTS_CHANGED, "a worker's weights have changed")
        for reason in status.disabled_reasons:
            self._disable_cache(reason, f"a worker has logged an error at its start ({reason})")
        for adapter in status.loaded_adapters:
            if not self._adapters.add_digest(adapter):
                self._report_disabled(
                    "lora_replaced",
                    "kvfence is disabled for each LoRA adapter that was replaced under its id",
                )

    def handle_cache_reset(self) -> None:
        """Stop using the cache: a reset can be the only sign of weights that were written in place."""
        if not self._options.constant_weights:
            self._disable_cache(
                "prefix_cache_reset",
                "the prefix cache was reset, so the weights may have changed. "
                "Set 'constant_weights' to true if this engine never replaces them.",
            )
            if self._disable_replicas:
                self._disable_replicas()

    def _record_allocation(self, request: Any, *arguments: Any, **keywords: Any) -> Any:
        if getattr(request, "resumable", False):
            # Streaming input replaces the sampling parameters without passing a connector's hook.
            self._discard_position_delta(request)
        new_pages = self.page_times.allocate_pages(
            request.request_id,
            keywords.get("new_computed_blocks"),
            lambda: self._allocate_slots(request, *arguments, **keywords),
        )
        if new_pages is not None:
            if token_count := keywords.get("num_external_computed_tokens"):
                self._external_token_counts[request.request_id] = token_count
            # The pages of an asynchronous load enter the index only after it has ended.
            if not keywords.get("delay_cache_blocks"):
                # vLLM drops these lists on preemption and does not empty them, so they need no copy.
                page_tables = self._cache_manager.coordinator.get_blocks(request.request_id)
                self._allocations[request.request_id] = request.num_computed_tokens, page_tables
                self._hit_token_counts[request.request_id] = keywords.get("num_new_computed_tokens", 0)
        return new_pages

    def _record_reset(self) -> bool:
        self.handle_cache_reset()
        return bool(self._reset_prefix_cache())

    def _disable_cache(self, reason: str, cause: str) -> None:
        self._may_load = self._may_store = False
        self._report_disabled(reason, f"kvfence is disabled: {cause}")

    def _report_disabled(self, reason: str, message: str) -> None:
        if self.status.record_disabled(reason):
            _logger.error("until the engine restarts, %s", message)


def create_scheduler_guard(
    config: Any,
    cache_manager: Any,
    options: Options,
    adapter_name: str = "vllm",
    *,
    is_model_bounded: bool,
    is_decode_engine: bool = False,
    stores_before_report: bool = False,
) -> SchedulerGuard:
    """Return the guard of the engine with the `VllmConfig` `config`. See `create_overflow_policy`."""
    # The rest of this module works without vLLM and PyTorch.
    from kvfence.adapters.vllm.front_end import is_front_end_restricted
    from kvfence.adapters.vllm.overflow import create_overflow_policy

    media_config = config.model_config.multimodal_config
    core = find_caller_variable("self", "EngineCore")
    has_shared_experts = config.model_config.is_moe and config.parallel_config.data_parallel_size > 1
    return SchedulerGuard(
        cache_manager,
        options,
        may_load=config.kv_transfer_config.is_kv_consumer,
        may_store=config.kv_transfer_config.is_kv_producer,
        # With the shared-memory cache, a request carries only the addresses of its media.
        # A front end without the hooks passes a caller's tensors, which can shift other media in a batch.
        can_hash_media=media_config is not None
        and media_config.mm_processor_cache_type == "lru"
        and is_front_end_restricted(config)
        # Gemma's image tokens attend to later ones, so their state depends on where a forward pass ends.
        and not config.model_config.is_mm_prefix_lm,
        is_decode_engine=is_decode_engine,
        overflow_policy=create_overflow_policy(
            config,
            cache_manager.kv_cache_config,
            is_model_bounded=is_model_bounded,
            stores_before_report=stores_before_report,
        ),
        adapter_name=adapter_name,
        disable_replicas=(lambda: core.collective_rpc(RESET_METHOD)) if has_shared_experts else None,
    )


class _AdapterTable:
    """vLLM's hashes name an adapter by name and path, and its workers select one by id.

    A name is usable while every id that has appeared with it has the same known content. Otherwise the local
    prefix cache may hold another adapter's pages under that name.
    """

    def __init__(self) -> None:
        self._ids_by_name: dict[tuple[str, str], set[int]] = {}
        self._digests: dict[int, bytes] = {}
        self._entry_count = 0

    def add_name(self, lora_request: Any) -> bool:
        """Return `False` if the table is full or the name is ambiguous."""
        name, adapter_id = (lora_request.lora_name, lora_request.lora_path), lora_request.lora_int_id
        if adapter_id not in self._ids_by_name.get(name, ()):
            if self._entry_count == _MAX_ADAPTER_COUNT:
                return False
            self._entry_count += 1
            self._ids_by_name.setdefault(name, set()).add(adapter_id)
        return not self.is_ambiguous(lora_request)

    def is_ambiguous(self, lora_request: Any) -> bool:
        """Return whether the name has stood for several contents, or for an unknown one."""
        ids = self._ids_by_name.get((lora_request.lora_name, lora_request.lora_path), ())
        digests = {self._digests[each] for each in ids if each in self._digests}
        return len(digests) > 1 or b"" in digests

    def add_digest(self, adapter: Adapter) -> bool:
        """Return whether the id still stands for one known content."""
        if self._digests.setdefault(adapter.id, adapter.digest) != adapter.digest:
            self._digests[adapter.id] = b""
        return bool(self._digests[adapter.id])

    def find_adapter(self, lora_request: Any) -> Adapter | None:
        ids = self._ids_by_name.get((lora_request.lora_name, lora_request.lora_path), ())
        digest = self._digests.get(lora_request.lora_int_id)
        if digest and ids and all(self._digests.get(each) == digest for each in ids):
            return Adapter(lora_request.lora_int_id, digest)
        return None
