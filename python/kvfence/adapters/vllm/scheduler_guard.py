"""Decides, in the scheduler, whether the engine's pages and a request's hashes mean what the identity says.

`request` is a `vllm.v1.request.Request` and `cache_manager` a `KVCacheManager`.
"""

import logging
from collections.abc import Container
from typing import Any

from kvfence.adapters.vllm.content import rename_media
from kvfence.adapters.vllm.messages import Adapter, WorkerStatus
from kvfence.adapters.vllm.options import Options

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")

_MAX_ADAPTER_COUNT = 1 << 16


class SchedulerGuard:
    """Both connectors consult one. `can_hash_media` states that requests carry their processed media."""

    def __init__(
        self,
        cache_manager: Any,
        options: Options,
        *,
        may_load: bool = True,
        may_store: bool = True,
        can_hash_media: bool = True,
    ) -> None:
        self._cache_manager = cache_manager
        self._options = options
        self._may_load = may_load
        self._may_store = may_store
        self._can_hash_media = can_hash_media
        self._adapters = _AdapterTable()
        self._bypassing_request_ids: set[str] = set()
        # By request id: the first token that this step's forward pass is to write, and the request's pages.
        self._allocations: dict[str, tuple[int, list[list[Any]]]] = {}
        # By request id: the tokens for which vLLM expects a load from some connector.
        self._external_token_counts: dict[str, int] = {}
        self._allocate_slots = cache_manager.allocate_slots
        cache_manager.allocate_slots = self._record_allocation
        # vLLM tells a connector of a reset only on request.
        self._reset_prefix_cache = cache_manager.block_pool.reset_prefix_cache
        cache_manager.block_pool.reset_prefix_cache = self._record_reset

    def may_load(self) -> bool:
        """Return whether the cache's blocks are still valid in this engine."""
        return self._may_load

    def may_store(self) -> bool:
        """Return whether each page that a finished step has read or written is valid under the identity."""
        return self._may_store

    def add_request(self, request: Any) -> None:
        """Call it before any other use of `request.block_hashes`."""
        if request.resumable:
            # Its later input does not pass through here, and other requests can hit the pages of that input.
            self._stop_stores("a request has streaming input")
        if request.lora_request:
            self._adapters.add_name(request.lora_request)
            if request.lora_request.load_inplace:
                # The workers read the adapter's files again, but only after a load for this request.
                self._bypassing_request_ids.add(request.request_id)
        has_unknown_media = request.mm_features and not (self._can_hash_media and rename_media(request))
        if has_unknown_media or request.resumable or request.prompt_embeds is not None:
            self._bypassing_request_ids.add(request.request_id)

    def remove_request(self, request_id: str) -> None:
        """Forget a request for which no transfer will start."""
        self._bypassing_request_ids.discard(request_id)
        self._external_token_counts.pop(request_id, None)

    def is_cacheable(self, request: Any) -> bool:
        """Return whether the hashes of `request` and `find_adapter` determine its state. This can change."""
        if request.request_id in self._bypassing_request_ids:
            return False
        return not request.lora_request or self.find_adapter(request) is not None

    def find_adapter(self, request: Any) -> Adapter | None:
        """Return the LoRA adapter of `request` if it has one whose content is known."""
        return self._adapters.find_adapter(request.lora_request) if request.lora_request else None

    def confirm_load(self, request: Any, token_count: int) -> None:
        """Record that this connector loads `token_count` tokens into the pages that `request` just got."""
        if self._external_token_counts.pop(request.request_id, 0) != token_count:
            # Its source may run other weights, and any later request can hit those pages locally.
            self._stop_stores("another connector has loaded state that kvfence cannot verify")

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

    def apply_status(self, status: WorkerStatus) -> None:
        """Take note of the workers' weights."""
        if status.has_changed_weights:
            self._disable_cache("a worker's weights have changed")
        if status.has_replaced_adapter:
            self._adapters.disable("an adapter was replaced under its id")
        for adapter in status.loaded_adapters:
            self._adapters.add_digest(adapter)

    def handle_cache_reset(self) -> None:
        """Stop using the cache: a reset can be the only sign of weights that were written in place."""
        if not self._options.constant_weights:
            self._disable_cache(
                "the prefix cache was reset, so the weights may have changed. "
                "Set 'constant_weights' to true if this engine never replaces them."
            )

    def _record_allocation(self, request: Any, *arguments: Any, **keywords: Any) -> Any:
        new_pages = self._allocate_slots(request, *arguments, **keywords)
        if new_pages is not None:
            if token_count := keywords.get("num_external_computed_tokens"):
                self._external_token_counts[request.request_id] = token_count
            # The pages of an asynchronous load enter the index only after it has ended.
            if not keywords.get("delay_cache_blocks"):
                # vLLM drops these lists on preemption and does not empty them, so they need no copy.
                page_tables = self._cache_manager.coordinator.get_blocks(request.request_id)
                self._allocations[request.request_id] = request.num_computed_tokens, page_tables
        return new_pages

    def _record_reset(self) -> bool:
        self.handle_cache_reset()
        return bool(self._reset_prefix_cache())

    def _stop_stores(self, reason: str) -> None:
        if self._may_store:
            _logger.warning("kvfence stores nothing until the engine restarts: %s", reason)
        self._may_store = False

    def _disable_cache(self, reason: str) -> None:
        if self._may_load or self._may_store:
            _logger.warning("kvfence is disabled until the engine restarts: %s", reason)
        self._may_load = self._may_store = False


def create_scheduler_guard(config: Any, cache_manager: Any, options: Options) -> SchedulerGuard:
    """Return the guard of the engine with the `VllmConfig` `config`."""
    media_config = config.model_config.multimodal_config
    return SchedulerGuard(
        cache_manager,
        options,
        may_load=config.kv_transfer_config.is_kv_consumer,
        may_store=config.kv_transfer_config.is_kv_producer,
        # With the shared-memory cache, a request carries only the addresses of its media.
        can_hash_media=media_config is not None and media_config.mm_processor_cache_type == "lru",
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
        self._is_enabled = True

    def add_name(self, lora_request: Any) -> None:
        if self._is_enabled:
            ids = self._ids_by_name.setdefault((lora_request.lora_name, lora_request.lora_path), set())
            self._entry_count += lora_request.lora_int_id not in ids
            ids.add(lora_request.lora_int_id)
            if self._entry_count > _MAX_ADAPTER_COUNT:
                self.disable(f"the engine has seen more than {_MAX_ADAPTER_COUNT} adapters")

    def add_digest(self, adapter: Adapter) -> None:
        if self._is_enabled and self._digests.setdefault(adapter.id, adapter.digest) != adapter.digest:
            self.disable(f"the workers loaded different weights for adapter {adapter.id}")

    def disable(self, reason: str) -> None:
        if self._is_enabled:
            _logger.warning("requests with LoRA bypass kvfence until the engine restarts: %s", reason)
        self._is_enabled, self._ids_by_name, self._digests = False, {}, {}

    def find_adapter(self, lora_request: Any) -> Adapter | None:
        ids = self._ids_by_name.get((lora_request.lora_name, lora_request.lora_path), ())
        digest = self._digests.get(lora_request.lora_int_id)
        if digest and ids and all(self._digests.get(each) == digest for each in ids):
            return Adapter(lora_request.lora_int_id, digest)
        return None
