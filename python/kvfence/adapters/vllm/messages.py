"""What the scheduler and the workers exchange in each step.

A *page* is one of vLLM's KV cache blocks. A *block* is one cache entry, made of consecutive pages.
"""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple, Self

import kvfence
from kvfence.adapters.audits import Comparison
from kvfence.adapters.state_time import PortableTime

RESET_METHOD = "record_kvfence_cache_reset"
"""The method that `WorkerGuard` adds to vLLM's worker. It turns the cache off in all replicas."""

PagePairs = list[list[tuple[int, int]]]
"""For each KV cache group: the ids of each loaded page of an audit and of its recomputation."""


class Adapter(NamedTuple):
    """A LoRA adapter: vLLM's id, and the digest of the weights that a worker loaded under it.

    The digest is empty if the weights are unknown.
    """

    id: int
    digest: bytes


def derive_keys(
    identity: kvfence.Identity, hashes: list[bytes], adapter: Adapter | None, *, from_first_block: bool = True
) -> kvfence.KeyChain:
    """Bind vLLM's `hashes` to `identity` and to the content of `adapter`."""
    if adapter:
        hashes = [each + adapter.digest for each in hashes]
    return identity.derive_keys_from_hashes(hashes, from_first_block=from_first_block)


@dataclass(frozen=True)
class Transfer:
    """Consecutive blocks of one prompt, and their pages."""

    # The engine's hash of each block from the start of the prompt to the end of the transfer.
    hashes: list[bytes]
    first_block: int
    page_ids: list[int]
    # Leading pages of `first_block` that the engine already has. They are absent from `page_ids`,
    # because other requests may be reading them.
    skipped_page_count: int = 0
    adapter: Adapter | None = None
    # Only a store has one.
    state_time: PortableTime | None = None

    def derive_keys(self, identity: kvfence.Identity) -> kvfence.KeyChain:
        """Return the keys of the transferred blocks."""
        keys = derive_keys(identity, self.hashes, self.adapter)[self.first_block :]
        return keys.with_state_time(self.state_time.to_state_time()) if self.state_time else keys


@dataclass
class StepPlan:
    """Transfers for every worker to start: loads by request id, stores by store id."""

    loads: dict[str, Transfer] = field(default_factory=dict)
    stores: dict[int, Transfer] = field(default_factory=dict)
    # The keys of `stores` that must fail, because a quantizer may have hidden NaN in their state.
    non_finite_store_ids: set[int] = field(default_factory=set)


@dataclass
class WorkerStatus:
    """What has happened to the weights and pages of one or more workers since they derived their identity."""

    has_changed_weights: bool = False
    # Values of the label `reason`: why the weights never had a usable identity.
    disabled_reasons: set[str] = field(default_factory=set)
    # A forward pass since the previous status wrote NaN or infinity.
    has_non_finite_state: bool = False
    loaded_adapters: set[Adapter] = field(default_factory=set)
    # The ids whose weights may differ from those of their previous load.
    replaced_adapter_ids: set[int] = field(default_factory=set)
    # One for each worker that has compared the pages of an audit, or `None` if it could not.
    comparisons: list[Comparison | None] = field(default_factory=list)

    def aggregate(self, other: "WorkerStatus") -> Self:
        """Add another worker's status."""
        self.has_changed_weights |= other.has_changed_weights
        self.disabled_reasons |= other.disabled_reasons
        self.has_non_finite_state |= other.has_non_finite_state
        self.loaded_adapters |= other.loaded_adapters
        self.replaced_adapter_ids |= other.replaced_adapter_ids
        self.comparisons += other.comparisons
        return self


@dataclass
class StepReport:
    """Transfers that ended on one or more workers."""

    # By store id: the number of workers that no longer read the store's pages.
    ended_stores: Counter[int] = field(default_factory=Counter)
    outdated_store_ids: set[int] = field(default_factory=set)
    # By request id: the index of the first block that did not load.
    failed_loads: dict[str, int] = field(default_factory=dict)
    status: WorkerStatus = field(default_factory=WorkerStatus)

    def aggregate(self, other: "StepReport") -> Self:
        """Add another worker's report."""
        self.ended_stores.update(other.ended_stores)
        self.outdated_store_ids |= other.outdated_store_ids
        self.status.aggregate(other.status)
        for request_id, block_index in other.failed_loads.items():
            self.failed_loads[request_id] = min(block_index, self.failed_loads.get(request_id, block_index))
        return self
