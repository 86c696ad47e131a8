"""Audits a loaded block with a request of its own, so that no caller's request waits or changes.

That *audit request* has the caller's tokens up to the end of the block. It finds the predecessors in vLLM's
prefix cache and computes the block into new pages, which the workers compare with the loaded ones. Front ends
discard its output, as they do that of an aborted request.
"""

import logging
import os
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from vllm.sampling_params import SamplingParams
from vllm.v1.request import Request, RequestStatus

import kvfence
from kvfence.adapters.audits import AuditedBlock, Auditor, Comparison
from kvfence.adapters.common import observe_method
from kvfence.adapters.vllm import groups
from kvfence.adapters.vllm.messages import PagePairs
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard

_logger = logging.getLogger("vllm.kvfence")

# The noise of recurrent state, and of attention to selected tokens, has not been measured.
_AUDITED_KINDS = {groups.FULL_ATTENTION, groups.MLA, groups.SLIDING_WINDOW, groups.CHUNKED}
# An audit request passes no front end, whose rules for these depend on the engine's settings.
_VALIDATED_PARAMETERS = ("temperature", "top_k", "watermarking")


@dataclass
class _Audit:
    block: AuditedBlock
    request: Any
    # For each KV cache group: the caller's pages, each with its entry in the prefix index at that time.
    page_tables: list[list[tuple[Any, Any]]]
    computed_tokens: int = 0
    is_planned: bool = False
    # One for each worker that has reported.
    comparisons: list[Comparison | None] = field(default_factory=list)


class AuditRequests:
    """Runs one audit at a time in `scheduler`, vLLM's `Scheduler`. It pins no page."""

    def __init__(
        self,
        scheduler: Any,
        identity: kvfence.Identity,
        options: Options,
        guard: SchedulerGuard,
        worker_count: int,
    ) -> None:
        self._scheduler, self._guard, self._worker_count = scheduler, guard, worker_count
        self._cache_manager = scheduler.kv_cache_manager
        self._auditor = Auditor(identity, options.audit_fraction, guard.status, guard.quarantine, _logger)
        self._block_tokens = identity.block_tokens
        self._hashes_per_block = identity.block_tokens // self._cache_manager.block_pool.hash_block_size
        guard.root_hash_index = self._hashes_per_block - 1
        self._groups = groups.list_groups(self._cache_manager.kv_cache_config)
        # A drafter's state also depends on the tokens that the audit request would sample.
        speculation = scheduler.vllm_config.speculative_config
        self._is_supported = (speculation is None or speculation.method == "ngram") and all(
            each.kind in _AUDITED_KINDS and not any(map(groups.is_packed, each.specs))
            for each in self._groups
        )
        self._audit: _Audit | None = None
        # Each unfinished audit request with a LoRA adapter, and its caller's request.
        self._lora_requests: list[tuple[Any, Any]] = []
        if scheduler.vllm_config.lora_config:
            observe_method(scheduler, "schedule", self._abort_orphaned_requests)

    def plan_step(
        self, scheduled_token_counts: Mapping[str, int], loaded_blocks: Mapping[str, Sequence[int]]
    ) -> PagePairs:
        """Return what the workers compare after this step. Call it after `SchedulerGuard.finish_schedule`.

        `loaded_blocks` has, for each request in its first step, the indices of the blocks from kvfence.
        """
        try:
            pairs = self._advance_audit(scheduled_token_counts)
            for request_id, block_indices in loaded_blocks.items():
                self._sample_blocks(self._scheduler.requests[request_id], block_indices)
        except Exception:
            # An exception would end the engine and all its requests.
            _logger.exception("kvfence could not audit a block")
            self._skip_audit()
            return []
        return pairs

    def apply_comparisons(self, comparisons: Sequence[Comparison | None]) -> None:
        """Call it once for each `WorkerStatus`, after the guard has seen that."""
        audit = self._audit
        if not (audit and audit.is_planned):
            return
        audit.comparisons += comparisons
        if len(audit.comparisons) < self._worker_count:
            return
        known = [each for each in audit.comparisons if each]
        worst = max(known, key=lambda each: each.excess, default=None)
        is_complete = len(known) == len(audit.comparisons) or (worst and worst.excess > 1)
        # The weights can have changed since the load.
        if not (is_complete and self._guard.may_load() and self._guard.is_cacheable(audit.request)):
            self._skip_audit()
            return
        self._audit = None
        if self._auditor.record_comparison(audit.block, worst):
            # A request that is shorter than a block has no root, but could hit these pages.
            pages = (each for table in audit.page_tables for each in table)
            self._cache_manager.evict_blocks(
                {page.block_id for page, entry in pages if entry and page.block_hash == entry}
            )

    def _abort_orphaned_requests(self, *arguments: Any, **keywords: Any) -> None:
        """A worker raises if it must read a deleted adapter again. Only callers keep its files in use."""
        for audit_request, request in self._lora_requests:
            if request.is_finished():
                self._scheduler.finish_requests(audit_request.request_id, RequestStatus.FINISHED_ABORTED)
        self._lora_requests = [each for each in self._lora_requests if not each[0].is_finished()]

    def _skip_audit(self) -> None:
        self._audit = None
        self._auditor.record_skipped()

    def _sample_blocks(self, request: Any, block_indices: Sequence[int]) -> None:
        block_index = self._auditor.choose_block(block_indices, may_start=self._audit is None)
        if block_index is None:
            return
        # The workers receive a request's media only once.
        if self._is_supported and not request.mm_features and self._guard.is_cacheable(request):
            # A sliding window exists only at some positions.
            for each in (block_index, block_indices[0]):
                if self._has_predecessors(request, each):
                    self._start_audit(request, each)
                    return
        self._auditor.record_skipped()

    def _has_predecessors(self, request: Any, block_index: int) -> bool:
        token_count = block_index * self._block_tokens
        hit = self._cache_manager.coordinator.find_longest_cache_hit(request.block_hashes, token_count)
        return bool(hit[1] == token_count)

    def _start_audit(self, request: Any, block_index: int) -> None:
        limits = {"max_load_tokens": 0, "max_offload_tokens": 0}
        caller = request.sampling_params
        parameters = {name: getattr(caller, name) for name in _VALIDATED_PARAMETERS if hasattr(caller, name)}
        audit_request = Request(
            f"kvfence-audit-{uuid.uuid4().hex}",
            list(request.all_token_ids[: (block_index + 1) * self._block_tokens]),
            # With its own seed, it draws no random number that another request would have got.
            SamplingParams(**parameters, seed=0, max_tokens=1, extra_args={"kv_transfer_params": limits}),
            None,
            client_index=request.client_index,
            lora_request=request.lora_request,
            cache_salt=request.cache_salt,
            priority=request.priority,
            block_hasher=request._block_hasher,
        )
        # With random hashes, the block is no hit, and its new pages are a hit for no other request.
        hashes = request.block_hashes[: (block_index + 1) * self._hashes_per_block]
        first_hash = block_index * self._hashes_per_block
        audit_request.block_hashes[first_hash:] = [os.urandom(len(each)) for each in hashes[first_hash:]]
        page_tables = [
            [(page, page.block_hash) for page in pages]
            for pages in self._cache_manager.coordinator.get_blocks(request.request_id)
        ]
        block = AuditedBlock(hashes[self._hashes_per_block - 1], block_index, hashes[-1])
        self._scheduler.add_request(audit_request)
        self._audit = _Audit(block, audit_request, page_tables)
        if request.lora_request:
            self._lora_requests.append((audit_request, request))

    def _advance_audit(self, scheduled_token_counts: Mapping[str, int]) -> PagePairs:
        audit = self._audit
        if not audit or audit.is_planned:
            return []
        request = audit.request
        token_count = scheduled_token_counts.get(request.request_id, 0)
        audit.computed_tokens += token_count
        is_computed = token_count and request.num_computed_tokens + token_count >= request.num_prompt_tokens
        if not (is_computed or request.is_finished()):
            return []
        # A preemption, or an eviction of the predecessors, adds to the cost.
        self._auditor.charge_blocks(audit.computed_tokens / self._block_tokens - 1)
        pairs = self._pair_pages(audit) if is_computed else []
        if not any(pairs):
            self._skip_audit()
            return []
        audit.is_planned = True
        return pairs

    def _pair_pages(self, audit: _Audit) -> PagePairs:
        """Return nothing if vLLM has reused a loaded page. Pages outside a sliding window are left out."""
        pairs: PagePairs = []
        new_tables = self._cache_manager.coordinator.get_blocks(audit.request.request_id)
        for group, old_pages, new_pages in zip(self._groups, audit.page_tables, new_tables, strict=True):
            page_count = self._block_tokens // group.page_tokens
            pairs.append([])
            for index in range(audit.block.block_index * page_count, len(old_pages))[:page_count]:
                (old_page, entry), new_page = old_pages[index], new_pages[index]
                if old_page.block_hash != entry or (old_page is new_page and not new_page.is_null):
                    return []
                if entry and not new_page.is_null:
                    pairs[-1].append((old_page.block_id, new_page.block_id))
        return pairs
