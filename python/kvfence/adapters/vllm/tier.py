"""kvfence as a secondary tier of vLLM's host buffer. It runs in the scheduler, under the tiering lock.

A *name* is vLLM's key of a chunk: the hash of its last page and the index of its KV cache group.
"""

# vLLM's classes are untyped where it is not installed.
# mypy: allow-subclassing-any

import functools
import itertools
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.offloading.metrics import OffloadingConnectorStats
from vllm.v1.kv_offload.base import (
    Locality,
    LookupResult,
    Medium,
    OffloadingCounterMetadata,
    OffloadingEvent,
    OffloadPolicy,
    get_offload_group_idx,
    make_offload_key,
)
from vllm.v1.kv_offload.tiering.base import JobResult, SecondaryTierManager, SecondaryTierRequestContext
from vllm.v1.metrics.cache_hit_source import CacheHitSource

import kvfence
from kvfence.adapters.audits import log_committed_blocks
from kvfence.adapters.common import NON_FINITE_STATUS, STORED_STATUSES
from kvfence.adapters.outdated_state import OutdatedState
from kvfence.adapters.state_time import OUTDATED_STATUS
from kvfence.adapters.vllm.announcements import Announcements
from kvfence.adapters.vllm.first_lookups import FirstLookups
from kvfence.adapters.vllm.metrics import BLOCKS_METRIC
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.requests import count_requested_tokens
from kvfence.adapters.vllm.row_times import RowTimes
from kvfence.adapters.vllm.rows import RowCall, RowCallSequence, RowClient
from kvfence.adapters.vllm.scheduler_guard import SchedulerGuard
from kvfence.adapters.vllm.state_dtypes import RowChecker

_logger = logging.getLogger("vllm.kvfence")

_SUCCESS_STATUSES = STORED_STATUSES | {"hit"}


@dataclass
class _RequestState:
    request: Any
    # By name: whether the cache is believed to hold the chunk, or `None` while that is being looked up.
    presence: dict[bytes, bool | None] = field(default_factory=dict)
    lookups: list[RowCall] = field(default_factory=list)
    # Names that vLLM asked for in this step, and that no lookup has covered.
    unknown_names: list[bytes] = field(default_factory=list)
    # The duration of the failed loads of its chunks. After each, vLLM tries an earlier window or Mamba state.
    failed_load_seconds: float = 0.0
    # When the request first waited for a running load, which may be another request's.
    wait_start_time: float | None = None
    # The chunks that a load has requested from the cache, which reports them itself.
    requested_names: set[bytes] = field(default_factory=set)
    # `num_preemptions` when its misses were last reported.
    reported_preemption_count: int | None = None
    # When its current segment first waited because stores pinned all rows.
    row_wait_start_time: float | None = None
    # The end of the last segment that another one followed.
    segment_end_tokens: int = 0

    def poll_lookups(self) -> None:
        for lookup in [each for each in self.lookups if each.handle.done()]:
            self.lookups.remove(lookup)
            for name, status in zip(lookup.names, lookup.list_statuses(), strict=True):
                if self.presence.get(name) is None:
                    self.presence[name] = status == "hit"


@dataclass
class _Job:
    transfer: Any
    request_state: _RequestState | None = None
    calls: list[RowCallSequence] = field(default_factory=list)
    # The status of each row for which no call started.
    statuses: dict[bytes, str] = field(default_factory=dict)
    start_time: float = field(default_factory=time.monotonic)
    timeout: float = 0.0
    # Only a store that has started has one.
    state_time: float | None = None


class KvfenceTier(SecondaryTierManager):
    """Created by `KvfenceOffloadingConnector`, which alone knows the identity and the requests."""

    medium = Medium.STORAGE
    cache_hit_source = CacheHitSource.EXTERNAL_UNSPECIFIED

    def __init__(
        self, offloading_spec: Any, parent_ctx: Any, *, is_managed: bool = False, **keywords: Any
    ) -> None:
        if not is_managed:
            raise ValueError(
                "a tier alone cannot identify the weights: set kv_connector to KvfenceOffloadingConnector "
                "instead of listing KvfenceTier in secondary_tiers"
            )
        super().__init__(offloading_spec, parent_ctx, **keywords)
        self.locality = Locality.REMOTE
        self.buffer: memoryview = parent_ctx.kv_view
        self.offloading_config = offloading_spec.config
        self._tokens_per_hash = offloading_spec.tokens_per_hash
        self._chunk_tokens = {
            group.group_id: group.tokens_per_block * offloading_spec.blocks_per_chunk
            for group in offloading_spec.config.groups
        }
        self._has_events = offloading_spec.kv_events_config.enable_kv_cache_events
        self._requests: dict[str, _RequestState] = {}
        self._jobs: list[_Job] = []
        self._non_finite_times: set[float] = set()
        self._announcements: Announcements | None = None
        self._row_counts: Counter[tuple[str, str]] = Counter()

    def connect(
        self,
        rows: RowClient,
        row_times: RowTimes,
        row_checker: RowChecker,
        outdated_state: OutdatedState,
        guard: SchedulerGuard,
        options: Options,
        window_row_counts: Mapping[int, int | None],
    ) -> None:
        """Start to use the cache. The identity is known only after the workers' handshake.

        `window_row_counts` has, by group, the last rows of a prefix that a hit needs, or `None` for all.
        """
        self._window_row_counts = window_row_counts
        self._rows, self._row_times, self._guard, self._options = rows, row_times, guard, options
        self._row_checker, self._outdated_state = row_checker, outdated_state
        self._first_lookups = FirstLookups(guard, self._start_first_lookups)
        if self._has_events:
            self._announcements = Announcements(rows, options.get_transfer_timeout(0))

    def add_request(self, request: Any) -> None:
        """Record `request` and its lookups, which have usually ended by now."""
        state = self._requests[request.request_id] = _RequestState(request)
        state.lookups, state.presence = self._first_lookups.take_lookups(request) or ([], {})

    def has_request(self, request_id: str) -> bool:
        """Return whether the request has not finished yet."""
        return request_id in self._requests and not self._requests[request_id].request.is_finished()

    def list_loadable_names(self, request_id: str, computed_token_count: int) -> list[bytes]:
        """Return the chunks behind the request's local hit that the cache has, or may have."""
        state = self._requests.get(request_id)
        if not state or not self._guard.may_load():
            return []
        state.poll_lookups()
        return [
            name
            for group_id, chunk_tokens in self._chunk_tokens.items()
            for name in self._list_names(state, group_id)[computed_token_count // chunk_tokens :]
            if state.presence.get(name, False) is not False
        ]

    def is_cached(self, request_id: str, name: bytes) -> bool:
        """Return whether a lookup or a transfer of the request has found the chunk `name` in the cache."""
        state = self._requests.get(request_id)
        return bool(state and state.presence.get(name))

    def start_next_segment(self, request: Any, loaded_token_count: int) -> bool:
        """Return whether the cache has a longer prefix than a load that has just ended."""
        state = self._requests.get(request.request_id)
        # Without progress, vLLM has evicted the earlier segments, and could do so again.
        if not state or loaded_token_count <= state.segment_end_tokens:
            return False
        state.segment_end_tokens, state.row_wait_start_time = loaded_token_count, None
        return self._has_next_chunks(state, loaded_token_count)

    def may_wait_for_rows(self, request: Any, computed_token_count: int) -> bool:
        """Call it when the buffer has no row for the request. Return whether a hit is worth another step."""
        state, now = self._requests[request.request_id], time.monotonic()
        if not self._has_next_chunks(state, computed_token_count):
            return False
        state.row_wait_start_time = state.row_wait_start_time or now
        return now - state.row_wait_start_time < self._options.get_transfer_timeout(0)

    def list_loaded_blocks(self, request_id: str) -> list[int]:
        """Return the indices of the blocks that kvfence supplied. Call it before `report_request`."""
        state = self._requests.get(request_id)
        if not state or not state.requested_names:
            return []
        group_id = max(
            self._chunk_tokens, key=lambda each: (self._chunk_tokens[each], not self._window_row_counts[each])
        )
        block_count = state.request.num_computed_tokens // self._chunk_tokens[group_id]
        names = enumerate(self._list_names(state, group_id)[:block_count])
        return [index for index, name in names if name in state.requested_names and state.presence.get(name)]

    def report_request(self, request_id: str) -> None:
        """Report a scheduled request's loaded tokens, and the needed chunks that no load has requested."""
        state = self._requests.get(request_id)
        if not state or state.reported_preemption_count == state.request.num_preemptions:
            return
        request, row_count = state.request, 0
        state.reported_preemption_count = request.num_preemptions
        if self._guard.may_load() and self._guard.is_cacheable(request):
            for group_id in self._chunk_tokens:
                names = self._list_requested_names(state, group_id, request.num_computed_tokens)
                needed_names = names[-(self._window_row_counts[group_id] or len(names)) :]
                row_count += sum(name not in state.requested_names for name in needed_names)
            loaded_count = len(self.list_loaded_blocks(request_id))
            self._rows.report_request(loaded_count, request.num_computed_tokens, row_count)
        state.requested_names.clear()

    def has_waited_too_long(self, request_id: str) -> bool:
        """Call it when vLLM defers a request. Loads that run one after another share one timeout."""
        state, now = self._requests[request_id], time.monotonic()
        loads = [
            job
            for job in self._jobs
            if job.transfer.is_promotion
            and any(
                not call.done() and not state.presence.keys().isdisjoint(call.names) for call in job.calls
            )
        ]
        if not loads:
            return False
        start_time = state.wait_start_time = state.wait_start_time or now
        # An earlier load ends within its own timeout, and its leading chunks may still be hits.
        return any(job.start_time > start_time for job in loads) and now - start_time >= max(
            job.timeout for job in loads
        )

    # vLLM's interface.

    def on_new_request(self, req_context: Any) -> SecondaryTierRequestContext:
        """Ask for the chunks of local hits too, so that a request replaces what a lost node held."""
        return SecondaryTierRequestContext(policy=OffloadPolicy.REQUEST_LEVEL)

    def on_request_finished(self, req_context: Any) -> None:
        self._requests.pop(req_context.req_id, None)
        self._guard.remove_request(req_context.req_id)

    def lookup(self, key: bytes, req_context: Any) -> LookupResult:
        state = self._requests.get(req_context.req_id)
        if not state or not self._guard.may_load() or not self._guard.is_cacheable(state.request):
            return LookupResult.MISS
        if state.failed_load_seconds >= self._options.get_transfer_timeout(0):
            return LookupResult.MISS
        if key not in state.presence:
            state.presence[key] = None
            state.unknown_names.append(key)
        elif state.presence[key] is None:
            state.poll_lookups()
        if (is_present := state.presence[key]) is None:
            return LookupResult.RETRY
        return LookupResult.HIT if is_present else LookupResult.MISS

    def on_schedule_end(self, context: Any) -> None:
        for state_time in self._non_finite_times | self._outdated_state.take_evictable_times():
            self._row_times.evict_state(state_time)
        self._non_finite_times.clear()
        for state in self._requests.values():
            if names := state.unknown_names:
                state.unknown_names = []
                # Chunks of generated tokens have a position. A Mamba state within a chunk has none.
                ordered = {name for each in self._chunk_tokens for name in self._list_names(state, each)}
                group_ids = {get_offload_group_idx(name) for name in names if name in ordered}
                self._start_lookups(state, group_ids, [name for name in names if name not in ordered])

    def submit_load(self, job_metadata: Any) -> None:
        job = _Job(job_metadata)
        self._jobs.append(job)
        if job_metadata.materialize():
            self._start_job(job, self._guard.may_load())

    def submit_store(self, job_metadata: Any) -> None:
        job = _Job(job_metadata)
        self._jobs.append(job)
        self._start_job(job, self._guard.may_store())

    def get_finished_jobs(self) -> list[JobResult]:
        results, running_jobs = [], []
        for job in self._jobs:
            if all([call.done() for call in job.calls]):
                results.append(self._finish_job(job))
            else:
                running_jobs.append(job)
        self._jobs = running_jobs
        return results

    def has_pending_work(self) -> bool:
        return self._outdated_state.has_pending_refusals()

    def drain_jobs(self) -> None:
        for job in self._jobs:
            for call in job.calls:
                call.list_statuses()

    def shutdown(self) -> None:
        """Drop the calls too: vLLM cannot unmap its buffer while they refer to it."""
        self.drain_jobs()
        self._jobs.clear()

    def take_events(self) -> list[OffloadingEvent]:
        if not self._announcements:
            return []
        if not self._guard.may_load():
            self._announcements.withdraw_all()
        return self._announcements.take_events()

    @classmethod
    def build_metric_definitions(cls, extra_config: Mapping[str, Any]) -> dict[str, Any]:
        documentation = "Chunks that were loaded from or stored to kvfence, by status."
        return {BLOCKS_METRIC: OffloadingCounterMetadata(documentation, ("operation", "status"))}

    def get_stats(self) -> OffloadingConnectorStats:
        stats = OffloadingConnectorStats()
        for labels, row_count in self._row_counts.items():
            stats.increase_counter(BLOCKS_METRIC, row_count, labels)
        self._row_counts.clear()
        return stats

    def _list_names(self, state: _RequestState, group_id: int) -> list[bytes]:
        step = self._chunk_tokens[group_id] // self._tokens_per_hash
        return [make_offload_key(each, group_id) for each in state.request.block_hashes[step - 1 :: step]]

    def _list_requested_names(self, state: _RequestState, group_id: int, first_token: int) -> list[bytes]:
        chunk_tokens, end_token = self._chunk_tokens[group_id], count_requested_tokens(state.request)
        return self._list_names(state, group_id)[first_token // chunk_tokens : end_token // chunk_tokens]

    def _has_next_chunks(self, state: _RequestState, token_count: int) -> bool:
        """Return whether the request could load the chunk of each group that follows `token_count` tokens."""
        if not self._guard.may_load() or not self._guard.is_cacheable(state.request):
            return False
        name_lists = (self._list_requested_names(state, each, token_count) for each in self._chunk_tokens)
        return all(names and state.presence.get(names[0]) for names in name_lists)

    def _start_first_lookups(self, request: Any) -> tuple[list[RowCall], dict[bytes, bool | None]]:
        """Return the `lookups` and the `presence` of a new `_RequestState`."""
        state = _RequestState(request)
        self._start_lookups(state, set(self._chunk_tokens), [])
        return state.lookups, state.presence

    def _start_lookups(self, state: _RequestState, group_ids: set[int], unordered_names: list[bytes]) -> None:
        adapter = self._guard.find_adapter(state.request)
        batches = [(self._list_names(state, group_id), True) for group_id in group_ids]
        for names, is_ordered in [*batches, (unordered_names, False)]:
            try:
                if names:
                    chain = self._rows.derive_chain(names, adapter, is_ordered=is_ordered)
                    state.lookups.append(self._rows.start_lookup(chain, names, self._options.lookup_timeout))
                    state.presence = dict.fromkeys(names) | state.presence
            except Exception:
                _logger.exception("kvfence could not look up %d chunks", len(names))
                state.presence.update(dict.fromkeys(names, False))

    def _start_job(self, job: _Job, is_permitted: bool) -> None:
        transfer = job.transfer
        row_ids = dict(zip(transfer.keys, transfer.chunk_ids.tolist(), strict=True))
        state = self._requests.get(transfer.req_context.req_id)
        if not (state and is_permitted and self._guard.is_cacheable(state.request)):
            job.statuses = dict.fromkeys(row_ids, "bypassed")
            return
        job.request_state = state
        if not transfer.is_promotion:
            state.poll_lookups()
            job.statuses = {name: "already_present" for name in row_ids if state.presence.get(name)}
            for name in row_ids.keys() - job.statuses.keys():
                if not self._row_checker.is_finite(get_offload_group_idx(name), row_ids[name]):
                    job.statuses[name] = NON_FINITE_STATUS
        names = [name for name in row_ids if name not in job.statuses]
        timeout = job.timeout = self._options.get_transfer_timeout(len(names) * self.block_size_bytes)
        if transfer.is_promotion:
            timeout = max(0.0, timeout - state.failed_load_seconds)
            state.requested_names.update(names)
            self._row_times.record_promotion(list(row_ids.values()))
        else:
            job.state_time = self._row_times.get_time([row_ids[name] for name in names])
            if self._guard.may_depend_on_nan(job.state_time):
                job.statuses.update(dict.fromkeys(names, NON_FINITE_STATUS))
                self._non_finite_times.add(job.state_time)
                return
        try:
            self._start_calls(job, state, {name: row_ids[name] for name in names}, timeout)
        except Exception:
            _logger.exception("kvfence could not start a transfer of %d chunks", len(names))
            job.statuses.update(dict.fromkeys(names, "error"))

    def _start_calls(
        self, job: _Job, state: _RequestState, row_ids: dict[bytes, int], timeout: float
    ) -> None:
        """Move the runs of a group that needs all its rows in order, so that a deadline cuts only its end."""
        is_load, deadline = job.transfer.is_promotion, time.monotonic() + timeout

        def start_call(chain: kvfence.KeyChain, first_index: int, run: list[bytes]) -> RowCall:
            keys = chain if job.state_time is None else chain.with_state_time(job.state_time)
            # A request waits for its load, but not for a store.
            seconds = max(0.0, deadline - time.monotonic()) if is_load else timeout
            run_row_ids = [row_ids[name] for name in run]
            return self._rows.start_transfer(keys, first_index, run, run_row_ids, seconds, is_load=is_load)

        sequences: dict[object, RowCallSequence] = {}
        for chain, first_index, run in self._split_runs(state, list(row_ids)):
            group_id = get_offload_group_idx(run[0])
            key = group_id if self._window_row_counts[group_id] is None else run[0]
            if key not in sequences:
                job.calls.append(sequences.setdefault(key, RowCallSequence()))
            sequences[key].add_call(run, functools.partial(start_call, chain, first_index, run))

    def _split_runs(
        self, state: _RequestState, names: list[bytes]
    ) -> Iterator[tuple[kvfence.KeyChain, int, list[bytes]]]:
        """Yield each run of consecutive chunks in `names`, with its chain and its first index."""
        adapter = self._guard.find_adapter(state.request)
        names_by_group: defaultdict[int, set[bytes]] = defaultdict(set)
        for name in names:
            names_by_group[get_offload_group_idx(name)].add(name)
        for group_id, selected in names_by_group.items():
            chain_names = self._list_names(state, group_id)
            chain = self._rows.derive_chain(chain_names, adapter, is_ordered=True)
            index = 0
            for is_selected, members in itertools.groupby(chain_names, selected.__contains__):
                run = list(members)
                if is_selected:
                    yield chain, index, run
                index += len(run)
            for name in selected.difference(chain_names):
                yield self._rows.derive_chain([name], adapter, is_ordered=False), 0, [name]

    def _finish_job(self, job: _Job) -> JobResult:
        transfer, statuses = job.transfer, job.statuses
        for call in job.calls:
            statuses.update(zip(call.names, call.list_statuses(), strict=True))
        if job.state_time is not None and OUTDATED_STATUS in statuses.values():
            self._outdated_state.record_refusal(job.state_time)
        if self._options.audit_fraction:
            log_committed_blocks(_logger, statuses, statuses.values())
        operation = "load" if transfer.is_promotion else "store"
        self._row_counts.update((operation, status) for status in statuses.values())
        successful_names = [name for name, status in statuses.items() if status in _SUCCESS_STATUSES]
        context, duration = transfer.req_context, time.monotonic() - job.start_time
        if transfer.is_promotion and (failed_names := statuses.keys() - successful_names):
            # Requests with a common prefix wait for the same load.
            for each in self._requests.values():
                if not each.presence.keys().isdisjoint(failed_names):
                    each.failed_load_seconds += duration
        if state := self._requests.get(context.req_id):
            # A failed load is not repeated, and its chunk is stored again once it is computed.
            state.presence.update((name, status in _SUCCESS_STATUSES) for name, status in statuses.items())
        self._announce_chunks(job, successful_names)
        return JobResult(
            transfer.job_id,
            success=len(successful_names) == len(statuses),
            successful_keys=successful_names if transfer.is_promotion else None,
            transfer_time=duration,
            transfer_bytes=sum(status in ("hit", "committed") for status in statuses.values())
            * self.block_size_bytes,
        )

    def _announce_chunks(self, job: _Job, names: list[bytes]) -> None:
        """Announce loaded chunks too: a router would otherwise credit a prefix to its writer alone."""
        announcements, state = self._announcements, job.request_state
        if announcements and state and self._guard.may_load() and self._guard.is_cacheable(state.request):
            new_names = [name for name in names if not announcements.is_announced(name)]
            for chain, first_index, run in self._split_runs(state, new_names):
                keys = self._rows.select_keys(chain, first_index, len(run))
                announcements.announce_run(keys, run, job.transfer.req_context)
