"""The scheduler's half of the connector: decides what to load and store, and never blocks.

`request` is a `vllm.v1.request.Request` and `cache_manager` a `KVCacheManager`.
"""

import itertools
import logging
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import kvfence
from kvfence.adapters.outdated_state import OutdatedState
from kvfence.adapters.state_time import PortableTime
from kvfence.adapters.vllm.first_lookups import FirstLookups
from kvfence.adapters.vllm.messages import Adapter, StepPlan, StepReport, Transfer, derive_keys
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.requests import count_requested_tokens, get_token_limit, skips_loads
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard

# vLLM configures handlers only for loggers below its own.
_logger = logging.getLogger("vllm.kvfence")


@dataclass
class _Admission:
    """The state of a request from its arrival or preemption to its next preemption or its end."""

    request: Any
    preemption_count: int
    adapter: Adapter | None
    lookups: list[kvfence.Handle]
    # Leading blocks that the cache is believed to hold, or that a store was started for.
    cached_blocks: int = 0
    # The length of vLLM's local prefix hit, where a load starts.
    local_tokens: int = 0
    # The end of its load, or 0 before it has one.
    load_end_tokens: int = 0
    # The tokens that vLLM counted as computed when it first scheduled this admission.
    initial_tokens: int | None = None

    def poll_lookups(self) -> bool:
        """Return whether `cached_blocks` is known."""
        if self.lookups and all(lookup.done() for lookup in self.lookups):
            self.cached_blocks = min(lookup.result().prefix_blocks for lookup in self.lookups)
            self.lookups = []
        return not self.lookups

    def count_confirmed_tokens(self) -> int:
        """Return the number of leading tokens whose state is known to be in the request's pages."""
        if self.initial_tokens is None or self.request.num_preemptions != self.preemption_count:
            return 0
        token_count: int = self.request.num_computed_tokens - self.request.num_in_flight_tokens
        # A local prefix hit may name pages that a step in flight is still computing. Steps end in
        # order, and `SchedulerGuard` removes the pages of cancelled chunks, so those pages are complete
        # once this request has completed a step itself.
        return token_count if token_count > self.initial_tokens else 0


@dataclass
class _PendingStore:
    pinned_pages: list[Any]
    byte_count: int
    remaining_workers: int
    state_time: float


class Planner:
    """Plans the transfers of one engine. `identities` has one entry for each worker.

    `hash_suffix` becomes part of each key.
    """

    def __init__(
        self,
        client: kvfence.Client,
        identities: Sequence[kvfence.Identity],
        options: Options,
        cache_manager: Any,
        page_tokens: int,
        guard: SchedulerGuard,
        hash_suffix: bytes = b"",
    ) -> None:
        self._hash_suffix = hash_suffix
        self._client = client
        self._identities = identities
        self._options = options
        self._cache_manager = cache_manager
        self._pool = cache_manager.block_pool
        self._guard = guard
        self._page_tokens = page_tokens
        self._block_tokens = identities[0].block_tokens
        self._block_bytes = max(each.block_bytes for each in identities)
        self._pages_per_block = self._block_tokens // page_tokens
        if options.max_background_bytes < self._block_bytes:
            raise ValueError(
                f"max_background_bytes is {options.max_background_bytes}, "
                f"expected at least one block of {self._block_bytes} bytes"
            )
        self._admissions: dict[str, _Admission] = {}
        self._first_lookups = FirstLookups(guard, self._start_lookups)
        self._plan = StepPlan()
        self._store_ids = itertools.count()
        self._pending_stores: dict[int, _PendingStore] = {}
        self._pending_store_bytes = 0
        timeout = options.get_transfer_timeout(self._block_bytes)
        self._outdated_state = OutdatedState(client, identities[0], timeout)

    def add_request(self, request: Any) -> None:
        """Record `request` and its lookups, which have usually ended by now."""
        try:
            lookups = self._first_lookups.take_lookups(request)
        except Exception:
            _logger.exception("kvfence lookup failed; request %s bypasses the cache", request.request_id)
            return
        if lookups is not None:
            adapter, request_id = self._guard.find_adapter(request), request.request_id
            self._admissions[request_id] = _Admission(request, request.num_preemptions, adapter, lookups)

    def count_loadable_tokens(self, request: Any, local_tokens: int) -> int | None:
        """Return how many tokens after `local_tokens` to load, or `None` while the lookup runs."""
        admission = self._admissions.get(request.request_id)
        if admission and admission.preemption_count != request.num_preemptions:
            del self._admissions[request.request_id]
            self.add_request(request)
            admission = self._admissions.get(request.request_id)
        # vLLM asks again after a load that failed entirely. Another load could repeat without end.
        if not admission or admission.load_end_tokens or skips_loads(request):
            return 0
        if not self._guard.may_load() or not self._guard.is_cacheable(request):
            return 0
        # The last token is always computed, and must not be written into a loaded page.
        block_limit = (
            min(request.num_tokens - 1, local_tokens + get_token_limit(request, "max_load_tokens"))
            // self._block_tokens
        )
        if block_limit * self._block_tokens <= local_tokens:
            return 0
        if not admission.poll_lookups():
            return None
        token_count: int = min(admission.cached_blocks, block_limit) * self._block_tokens
        admission.local_tokens = local_tokens
        return max(0, token_count - local_tokens)

    def plan_load(self, request: Any, token_count: int) -> None:
        """Load the `token_count` tokens that `count_loadable_tokens` offered into their new pages."""
        admission = self._admissions[request.request_id]
        admission.load_end_tokens = admission.local_tokens + token_count
        first_page = admission.local_tokens // self._page_tokens
        end_page = first_page + token_count // self._page_tokens
        first_block, skipped_page_count = divmod(first_page, self._pages_per_block)
        self._plan.loads[request.request_id] = Transfer(
            self._list_hashes(request, end_page // self._pages_per_block),
            first_block,
            self._get_page_ids(request)[first_page:end_page],
            skipped_page_count,
            admission.adapter,
        )

    def list_loaded_blocks(self, request_id: str) -> range:
        """Return the indices of the loaded blocks, once. Call it before `take_plan` schedules the request."""
        admission = self._admissions.get(request_id)
        if not admission or admission.initial_tokens is not None:
            return range(0)
        end_tokens = min(admission.load_end_tokens, admission.request.num_computed_tokens)
        return range(admission.local_tokens // self._block_tokens, end_tokens // self._block_tokens)

    def take_plan(self, scheduled_request_ids: Iterable[str]) -> StepPlan:
        """Return the transfers of the step in which `scheduled_request_ids` run."""
        for request_id in scheduled_request_ids:
            if admission := self._admissions.get(request_id):
                if admission.initial_tokens is None:
                    admission.initial_tokens = admission.request.num_computed_tokens
                    self._report_request(admission)
                self._plan_store(admission)
        plan, self._plan = self._plan, StepPlan()
        # Checked here, because vLLM calls `finish_request` before it delivers the report of that step.
        for store_id in plan.stores:
            state_time = self._pending_stores[store_id].state_time
            if self._guard.may_depend_on_nan(state_time):
                plan.non_finite_store_ids.add(store_id)
                self._guard.page_times.evict_pages(state_time)
        for state_time in self._outdated_state.take_evictable_times():
            self._guard.page_times.evict_pages(state_time)
        return plan

    def finish_request(self, request: Any) -> None:
        """Plan the last store of `request` while it still owns its pages."""
        if admission := self._admissions.pop(request.request_id, None):
            # This is the last chance. Without the lookup's result, the nodes skip the blocks that they have.
            admission.poll_lookups()
            admission.lookups = []
            self._plan_store(admission)

    def apply_report(self, report: StepReport) -> None:
        """Unpin the pages of ended stores, and arrange to store the blocks that did not load."""
        self._guard.apply_status(report.status)
        for request_id, block_index in report.failed_loads.items():
            if admission := self._admissions.get(request_id):
                admission.cached_blocks = min(admission.cached_blocks, block_index)
        for store_id, worker_count in report.ended_stores.items():
            store = self._pending_stores[store_id]
            if store_id in report.outdated_store_ids:
                self._outdated_state.record_refusal(store.state_time)
            store.remaining_workers -= worker_count
            if store.remaining_workers == 0:
                del self._pending_stores[store_id]
                self._pending_store_bytes -= store.byte_count
                # The pool evicts in this order, so deeper pages go first.
                self._pool.free_blocks(reversed(store.pinned_pages))

    def has_pending_stores(self) -> bool:
        """Return whether the engine must keep stepping to start or unpin a store, or after its refusal."""
        return bool(self._pending_stores) or self._outdated_state.has_pending_refusals()

    def _start_lookups(self, request: Any) -> list[kvfence.Handle]:
        adapter = self._guard.find_adapter(request)
        hashes = self._list_hashes(request, request.num_tokens // self._block_tokens)
        return [
            self._client.submit_lookup(
                derive_keys(identity, hashes, adapter), self._options.lookup_timeout, mode="unreported"
            )
            for identity in self._identities
            if hashes
        ]

    def _list_hashes(self, request: Any, block_count: int) -> list[bytes]:
        step = self._pages_per_block
        return [
            each + self._hash_suffix for each in request.block_hashes[step - 1 : block_count * step : step]
        ]

    def _get_page_ids(self, request: Any) -> list[int]:
        (page_ids,) = self._cache_manager.get_block_ids(request.request_id)
        return list(page_ids)

    def _report_request(self, admission: _Admission) -> None:
        """Report the loaded tokens, and the blocks behind the local hit and the load.

        The workers' loads report their own blocks.
        """
        request = admission.request
        loaded_tokens = min(admission.load_end_tokens, request.num_computed_tokens) - admission.local_tokens
        self._client.report_served_tokens(self._identities[0], max(0, loaded_tokens))
        first_block = max(request.num_computed_tokens, admission.load_end_tokens) // self._block_tokens
        block_count = count_requested_tokens(request) // self._block_tokens - first_block
        if block_count > 0 and self._guard.may_load():
            for identity in self._identities:
                self._client.report_misses(identity, block_count, position=first_block)

    def _plan_store(self, admission: _Admission) -> None:
        """Store the confirmed blocks that fit the limit. The others are offered again in later steps."""
        request = admission.request
        if not admission.poll_lookups():
            return
        first_block = admission.cached_blocks
        end_block = min(
            len(request.block_hashes) // self._pages_per_block,
            admission.count_confirmed_tokens() // self._block_tokens,
            get_token_limit(request, "max_offload_tokens") // self._block_tokens,
            first_block
            + (self._options.max_background_bytes - self._pending_store_bytes) // self._block_bytes,
        )
        if end_block <= first_block or not self._guard.may_store() or not self._guard.is_cacheable(request):
            return
        admission.cached_blocks = end_block
        page_range = slice(first_block * self._pages_per_block, end_block * self._pages_per_block)
        page_ids = self._get_page_ids(request)[page_range]
        # The extra reference keeps the pages from being reused if the request ends or is preempted.
        pages = [self._pool.blocks[page_id] for page_id in page_ids]
        self._pool.touch(pages)
        store_id = next(self._store_ids)
        byte_count = (end_block - first_block) * self._block_bytes
        state_time = self._guard.page_times.get_request_time(request.request_id)
        self._pending_stores[store_id] = _PendingStore(pages, byte_count, len(self._identities), state_time)
        self._pending_store_bytes += byte_count
        self._plan.stores[store_id] = Transfer(
            self._list_hashes(request, end_block),
            first_block,
            page_ids,
            adapter=admission.adapter,
            state_time=PortableTime.from_state_time(state_time),
        )
