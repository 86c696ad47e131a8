"""The worker's half of the connector: runs the planned transfers and reports how they ended."""

import itertools
import logging
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

import kvfence
from kvfence.adapters.audits import log_committed_blocks
from kvfence.adapters.common import NON_FINITE_STATUS
from kvfence.adapters.state_time import OUTDATED_STATUS
from kvfence.adapters.vllm.messages import Adapter, StepPlan, StepReport, Transfer, WorkerStatus
from kvfence.adapters.vllm.options import Options
from kvfence.adapters.vllm.pages import FailedTransfer, Pages, PendingTransfer

_logger = logging.getLogger("vllm.kvfence")

_RELOADED_STATUS = "weights_reloaded"


class Guard(Protocol):
    """The part of `WorkerGuard` that a `Worker` uses."""

    def sample_weights(self) -> None: ...
    def may_store(self, adapter: Adapter | None) -> bool: ...
    def may_load(self, adapter: Adapter | None) -> bool: ...
    def take_status(self) -> WorkerStatus: ...


@dataclass
class StepResult:
    """What ended during one step."""

    ended_loads: set[str] = field(default_factory=set)
    # Pages whose tokens vLLM must compute.
    invalid_page_ids: set[int] = field(default_factory=set)
    report: StepReport = field(default_factory=StepReport)
    # By "load_<status>" and "store_<status>".
    block_counts: Counter[str] = field(default_factory=Counter)


class Worker:
    """Runs one rank's transfers in the background. No cache failure raises an exception.

    The scheduler learns of changed weights only with the next report, so this class fails the transfers
    that it has planned by then.
    """

    def __init__(self, pages: Pages, identity: kvfence.Identity, options: Options, guard: Guard) -> None:
        self._guard = guard
        self._pages = pages
        self._identity = identity
        self._options = options
        self._loads: dict[str, tuple[Transfer, PendingTransfer]] = {}
        self._queued_stores: dict[int, Transfer] = {}
        self._stores: dict[int, tuple[Transfer, PendingTransfer]] = {}

    def start_plan(self, plan: StepPlan) -> None:
        """Start the loads of `plan` and queue its stores."""
        if plan.loads or plan.stores:
            self._guard.sample_weights()
        for request_id, transfer in plan.loads.items():
            pending = self._start_transfer(self._pages.start_load, transfer, self._guard.may_load)
            self._loads[request_id] = transfer, pending
        for store_id, transfer in plan.stores.items():
            if store_id in plan.non_finite_store_ids:
                block_count = len(transfer.hashes) - transfer.first_block
                self._stores[store_id] = transfer, FailedTransfer(block_count, NON_FINITE_STATUS)
            else:
                self._queued_stores[store_id] = transfer

    def finish_step(self) -> StepResult:
        """Collect the ended transfers and start the queued stores, without waiting."""
        result = StepResult(report=StepReport(status=self._guard.take_status()))
        for request_id, (transfer, pending) in list(self._loads.items()):
            if pending.done():
                del self._loads[request_id]
                self._finish_load(request_id, transfer, pending.wait_for_statuses(), result)
        # No store starts in a step that reports a failed load. Its pages stay pinned until it does.
        if not result.report.failed_loads:
            for store_id, transfer in self._queued_stores.items():
                pending = self._start_transfer(self._pages.start_store, transfer, self._guard.may_store)
                self._stores[store_id] = transfer, pending
            self._queued_stores.clear()
        for store_id, (transfer, pending) in list(self._stores.items()):
            if pending.done():
                del self._stores[store_id]
                result.report.ended_stores[store_id] = 1
                statuses = pending.wait_for_statuses()
                result.block_counts.update(f"store_{status}" for status in statuses)
                if self._options.audit_fraction:
                    log_committed_blocks(_logger, transfer.hashes[transfer.first_block :], statuses)
                if OUTDATED_STATUS in statuses:
                    result.report.outdated_store_ids.add(store_id)
        return result

    def wait_for_transfers(self) -> None:
        """Wait until every started transfer has ended or timed out."""
        for _, pending in [*self._stores.values(), *self._loads.values()]:
            pending.wait_for_statuses()

    def close(self) -> None:
        """Wait for the transfers, and release their threads."""
        self.wait_for_transfers()
        self._pages.close()

    def _start_transfer(
        self,
        start: Callable[[kvfence.KeyChain, Transfer, float], PendingTransfer],
        transfer: Transfer,
        is_permitted: Callable[[Adapter | None], bool],
    ) -> PendingTransfer:
        block_count = len(transfer.hashes) - transfer.first_block
        if not is_permitted(transfer.adapter):
            return FailedTransfer(block_count, _RELOADED_STATUS)
        timeout = self._options.get_transfer_timeout(block_count * self._identity.block_bytes)
        try:
            return start(transfer.derive_keys(self._identity), transfer, timeout)
        except Exception:
            _logger.exception("kvfence could not start a transfer of %d blocks", block_count)
            return FailedTransfer(block_count, "error")

    def _finish_load(
        self, request_id: str, transfer: Transfer, statuses: list[str], result: StepResult
    ) -> None:
        result.ended_loads.add(request_id)
        if not self._guard.may_load(transfer.adapter):
            statuses = [_RELOADED_STATUS] * len(statuses)
        hit_count = len(list(itertools.takewhile(lambda status: status == "hit", statuses)))
        result.block_counts.update(f"load_{status}" for status in statuses[: hit_count + 1])
        if hit_count == len(statuses):
            return
        result.block_counts.update("load_skipped" for _ in statuses[hit_count + 1 :])
        pages_per_block = (transfer.skipped_page_count + len(transfer.page_ids)) // len(statuses)
        invalid_page_ids = transfer.page_ids[
            max(0, hit_count * pages_per_block - transfer.skipped_page_count) :
        ]
        self._pages.discard_pages(invalid_page_ids)
        result.invalid_page_ids.update(invalid_page_ids)
        result.report.failed_loads[request_id] = transfer.first_block + hit_count
